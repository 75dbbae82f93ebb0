"""Gets each request answered by some node. Repeating a request never repeats its effect."""

import hmac
import http.client
import json
import secrets
import socket
import ssl
import threading
import time
import uuid
import zlib
from urllib.parse import quote, urlencode

from . import positions
from .errors import InputError, Unavailable, from_problem
from .link import Link

#: How long a node may be silent before the next is asked. It doubles each time, in case the
#: request is just slow.
_SILENCE_SECONDS = 2.0
_COSTLY_SILENCE_SECONDS = 15.0
_PROBE_SECONDS = 5.0
_BETWEEN_ROUNDS_SECONDS = 0.2
_MOST_LATE_REFUSALS = 3

#: A cluster that has never answered and is not listening is more likely stopped than busy.
_PATIENCE_WITH_NOBODY_SECONDS = 2.0


class _UnprovenRefusal(Unavailable):
    """A 401 that an impostor may have sent. It is believed only if no address says otherwise."""

    def __init__(self, refusal):
        super().__init__(str(refusal))
        self.refusal = refusal


_TROUBLES = (OSError, http.client.HTTPException, Unavailable)


def path(*segments, **parameters):
    """A target under /api/v1/, with every name escaped."""
    escaped = "/".join(quote(str(segment), safe="") for segment in segments)
    return f"{escaped}?{urlencode(parameters)}" if parameters else escaped


def change(*segments, **parameters):
    """The target of a change, with an id by which the cluster knows its copies."""
    return path(*segments, request_id=uuid.uuid4(), **parameters)


class Connection:
    """Safe for any thread. Nodes that failed are asked last."""

    def __init__(self, whereabouts, patience):
        self._token = whereabouts.token
        self._tls = whereabouts.certificate and _trusting(whereabouts.certificate)
        self._memory = positions.PositionMemory(self._token)
        self._patience = patience
        self._lock = threading.Lock()
        self._addresses = list(whereabouts.addresses)
        self._suspects = set()
        self._answered = False
        self._token_is_genuine = False

    def addresses(self, turn=0):
        """In the order to ask them. Different turns begin at different nodes."""
        with self._lock:
            sound = [each for each in self._addresses if each not in self._suspects]
            suspects = [each for each in self._addresses if each in self._suspects]
        first = turn % max(1, len(sound))
        return sound[first:] + sound[:first] + suspects

    def survey(self):
        """Returns the cluster's status, and from then on uses all of its nodes."""
        status = self.json("GET", "cluster")
        with self._lock:
            known = self._addresses + [node["id"] for node in status["nodes"]]
            self._addresses = list(dict.fromkeys(known))
            self._suspects = {node["id"] for node in status["nodes"] if node["state"] != "up"}
        return status

    def json(self, method, target, body=None, **options):
        if body is not None and not isinstance(body, bytes):
            body = json.dumps(body).encode()
        return json.loads(self.call(method, target, body, **options))

    def call(self, method, target, body=None, *, turn=0, costly=False):
        if body:
            target += f"{'&' if '?' in target else '?'}crc32={zlib.crc32(body)}"
        heard = time.monotonic()
        silence = _COSTLY_SILENCE_SECONDS if costly else _SILENCE_SECONDS
        troubles = {}
        refused = []

        def is_working():
            """Costly work takes as long as it takes, at a node that answers other requests."""
            nonlocal heard
            if not costly or not self._answers(address):
                return False
            heard = time.monotonic()
            return True

        while True:
            for address in self.addresses(turn):
                try:
                    return self._ask(address, (method, target, body), silence, is_working)
                except _TROUBLES as trouble:
                    troubles[address] = trouble
                    self._suspect(address, True)
                    silence *= 2 if isinstance(trouble, socket.timeout) else 1
                self._raise_if_refused_everywhere(troubles)
                if method == "GET" and isinstance(troubles[address], Unavailable):
                    refused.append(time.monotonic())
                # A node may take so long to refuse that its signs of life would never let this end.
                always_refused = (
                    len(refused) > _MOST_LATE_REFUSALS
                    and refused[-_MOST_LATE_REFUSALS] - refused[0] > self._patience
                )
                if always_refused or time.monotonic() - heard > self._patience_with(troubles):
                    lines = "".join(f"\n  {node}: {why}" for node, why in troubles.items())
                    raise Unavailable("the cluster does not answer." + lines)
            time.sleep(_BETWEEN_ROUNDS_SECONDS)

    def _raise_if_refused_everywhere(self, troubles):
        refusals = [each for each in troubles.values() if isinstance(each, _UnprovenRefusal)]
        settled = (_UnprovenRefusal, ConnectionRefusedError)
        everywhere = all(isinstance(troubles.get(each), settled) for each in self.addresses())
        if refusals and everywhere:
            raise refusals[0].refusal

    def _answers(self, address):
        try:
            self._ask(address, ("GET", "limits", None), _PROBE_SECONDS, lambda: False)
        except _TROUBLES:
            return False
        return True

    def _patience_with(self, troubles):
        hopeless = (ConnectionRefusedError, ssl.SSLCertVerificationError)
        if self._answered or not all(isinstance(each, hopeless) for each in troubles.values()):
            return self._patience
        return min(self._patience, _PATIENCE_WITH_NOBODY_SECONDS)

    def _ask(self, address, request, silence, is_working):
        link = Link(address, self._tls, silence, is_working)
        try:
            bearer = self._token if self._tls else self._handshake(link)
            response, answer = link.exchange(
                *_in_api(*request), bearer, position=self._memory.furthest
            )
        finally:
            link.close()
        self._memory.note(response.getheader(positions.HEADER, ""))
        if response.status != 200:
            raise _refusal(response.status, answer)
        self._answered = True
        self._suspect(address, False)
        return answer

    def _handshake(self, link):
        """Returns a token that is good only at this node, once it has proved that it is one.

        See "Tokens without TLS" in docs/reference/api.md.
        """
        peer = link.peer()
        challenge = secrets.token_hex(16)
        greeting = self._token and self._bound(peer, nonce="")
        response, health = link.exchange("GET", "/health", None, greeting, challenge)
        proof = self._sign(f"reply {peer} {challenge}")
        if self._token and response.getheader("Accrete-Proof") == proof:
            self._token_is_genuine = True
            return self._bound(peer, json.loads(health)["nonce"])
        # A node can prove nothing about a token that it does not know, but can say what is wrong.
        response, answer = link.exchange(*_in_api("GET", "limits", None), greeting)
        if response.status == 401 and not self._token_is_genuine:
            raise _UnprovenRefusal(_refusal(401, answer))
        raise Unavailable("its answer is not from a node of this cluster")

    def _bound(self, peer, nonce):
        return f"{self._token.rpartition('.')[0]}.~{self._sign(f'{peer} {nonce}')}"

    def _sign(self, text):
        return hmac.new(self._token.encode(), text.encode(), "sha256").hexdigest()

    def _suspect(self, address, suspected):
        with self._lock:
            (self._suspects.add if suspected else self._suspects.discard)(address)


def _in_api(method, target, body):
    return method, "/api/v1/" + target, body


def _refusal(status, body):
    try:
        return from_problem(status, json.loads(body))
    except (ValueError, KeyError, AttributeError):
        return Unavailable("its answer is not Accrete's; check the address")


def _trusting(certificate):
    """All nodes present the one certificate, which alone is trusted, whatever their names."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False
    try:
        context.load_verify_locations(certificate)
    except ssl.SSLError:
        raise InputError(f"{certificate} is not a cluster's certificate") from None
    return context
