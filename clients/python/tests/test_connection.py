"""The client against listeners that are slow, or are not nodes at all."""

import hmac
import http.server
import json
import threading
import zlib

import pytest

import accrete
from accrete import connection, whereabouts

TOKEN = "vera.0-1.signature"


@pytest.fixture
def listener():
    """Answers everything. With `is_node` it knows the token, and a task waits for five probes."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            server.shown.append((self.path, self.headers["Authorization"]))
            if self.path.endswith("/limits"):
                server.probes.release()
            elif self.path.endswith("/tasks"):
                for _ in range(5):
                    server.probes.acquire(timeout=5)
            body = json.dumps({"nonce": "n"}).encode()
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.send_header("Accrete-Checksum", str(zlib.crc32(b"200 " + body)))
            if server.is_node:
                text = f"reply {server.address} {self.headers['Accrete-Challenge']}"
                proof = hmac.new(TOKEN.encode(), text.encode(), "sha256")
                self.send_header("Accrete-Proof", proof.hexdigest())
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    server.address = f"127.0.0.1:{server.server_port}"
    server.shown, server.probes, server.is_node = [], threading.Semaphore(0), False
    threading.Thread(target=server.serve_forever, daemon=True).start()
    yield server
    server.shutdown()
    server.server_close()


def connect(address, patience):
    return connection.Connection(whereabouts.Whereabouts([address], None, None, TOKEN), patience)


def test_a_task_may_take_longer_than_the_patience(listener, monkeypatch):
    monkeypatch.setattr(connection, "_COSTLY_SILENCE_SECONDS", 0.2)
    listener.is_node = True
    assert connect(listener.address, 0.3).json("GET", "tasks", costly=True)
    assert sum(path.endswith("/tasks") for path, _ in listener.shown) == 1


def test_an_impostor_is_neither_sent_the_token_nor_believed(listener):
    with pytest.raises(accrete.Unavailable, match="not from a node of this cluster"):
        connect(listener.address, 0).json("GET", "cluster")
    assert all(TOKEN not in shown for _, shown in listener.shown)


def test_with_a_certificate_plain_text_is_not_tried(tmp_path):
    certificate = tmp_path / "cluster.pem"
    certificate.touch()
    assert whereabouts.find("127.0.0.1:1", TOKEN, certificate).certificate == certificate
    assert whereabouts.find("http://127.0.0.1:1", TOKEN, certificate).certificate is None
