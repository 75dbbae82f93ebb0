"""One connection to one node."""

import http.client
import io
import ipaddress
import socket
import zlib

from . import positions
from .errors import Unavailable

_KEEPALIVE_SECONDS = 30

#: Guards a request or a reply where TLS does not. See "Checksums without TLS" in docs/reference/api.md.
_CHECKSUM = "Accrete-Checksum"


class Link:
    """Waits for a reply for `silence` seconds, and again for as long as `is_working()`."""

    def __init__(self, address, tls, silence, is_working):
        if tls:
            self._http = http.client.HTTPSConnection(address, timeout=silence, context=tls)
        else:
            self._http = http.client.HTTPConnection(address, timeout=silence)
        self._http.response_class = self._response
        self._is_plain = not tls
        self._is_working = is_working

    def peer(self):
        """The IP address and the port that the node's address led to, as a node writes them."""
        self._connect()
        host, port = self._http.sock.getpeername()[:2]
        ip = ipaddress.ip_address(host.partition("%")[0])
        if ip.version == 6 and not ip.is_loopback:
            host = ":".join(f"{int(group, 16):x}" for group in ip.exploded.split(":"))
        return f"{host}:{port}"

    def exchange(self, method, target, body, bearer, challenge=None, position=""):
        self._connect()
        headers = {"Authorization": "Bearer " + bearer}
        if challenge:
            headers["Accrete-Challenge"] = challenge
        if position:
            headers[positions.HEADER] = position
        if self._is_plain:
            headers[_CHECKSUM] = _checksum(f"{method} {target} {len(body or b'')}")
        self._http.request(method, target, body, headers)
        response = self._http.getresponse()
        answer = response.read()
        expected = response.getheader(_CHECKSUM)
        if self._is_plain and expected is None:
            raise Unavailable("its answer is not from a node of this cluster")
        if self._is_plain and expected != _checksum(f"{response.status} ", answer):
            raise Unavailable("its answer was damaged on its way")
        return response, answer

    def close(self):
        self._http.close()

    def _connect(self):
        """Only once, since a name could lead elsewhere the second time."""
        if not self._http.auto_open:
            return
        self._http.auto_open = False
        self._http.connect()
        # A machine that lost power resets no connection, and its next process answers probes.
        self._http.sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        if hasattr(socket, "TCP_KEEPIDLE"):
            self._http.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, _KEEPALIVE_SECONDS)

    def _response(self, sock, *arguments, **options):
        response = http.client.HTTPResponse(sock, *arguments, **options)
        response.fp = io.BufferedReader(_PatientReader(sock, response.fp, self._is_working))
        return response


def _checksum(text, body=b""):
    return str(zlib.crc32(body, zlib.crc32(text.encode())))


class _PatientReader(io.RawIOBase):
    """Unlike a socket's own file, which it holds open, it can be read again after a timeout."""

    def __init__(self, sock, file, is_working):
        self._sock = sock
        self._file = file
        self._is_working = is_working

    def readable(self):
        return True

    def readinto(self, buffer):
        while True:
            try:
                return self._sock.recv_into(buffer)
            except socket.timeout:
                if not self._is_working():
                    raise

    def close(self):
        self._file.close()
        super().close()
