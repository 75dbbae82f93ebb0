"""The client against listeners that are slow, or are not nodes at all."""

import hmac
import http.server
import itertools
import json
import threading
import zlib
from pathlib import Path

import pytest

import accrete
from accrete import connection, whereabouts

TOKEN = "vera.0-1.signature"


@pytest.fixture
def listener():
    """Answers everything. With `is_node` it knows the token, and a task waits for five probes."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def setup(self):
            super().setup()
            self.is_impostor = next(server.refusals, False)

        def do_GET(self):
            server.shown.append((self.path, self.headers["Authorization"]))
            if self.path.endswith("/limits"):
                server.probes.release()
            elif self.path.endswith("/tasks"):
                for _ in range(5):
                    server.probes.acquire(timeout=5)
            refuses = self.path != "/health" and self.is_impostor
            problem = {"kind": "unauthenticated", "message": "go away"}
            body = json.dumps(problem if refuses else {"nonce": "n"}).encode()
            status = 401 if refuses else server.task_status if "/tasks" in self.path else 200
            if status == 503:
                body = json.dumps({"kind": "unavailable", "message": "no holder is up"}).encode()
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            checksum = zlib.crc32(f"{status} ".encode() + body)
            self.send_header("Accrete-Checksum", str(checksum))
            server.positions.append(self.headers["Accrete-Position"])
            self.send_header("Accrete-Position", server.position)
            if server.is_node and not self.is_impostor:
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
    server.refusals, server.task_status = iter([]), 200
    server.position, server.positions = "", []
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


def test_a_read_that_is_always_refused_slowly_is_given_up(listener, monkeypatch):
    monkeypatch.setattr(connection, "_COSTLY_SILENCE_SECONDS", 0.2)
    listener.is_node, listener.task_status = True, 503
    with pytest.raises(accrete.Unavailable, match="no holder is up"):
        connect(listener.address, 1).json("GET", "tasks", costly=True)


def test_an_impostor_is_neither_sent_the_token_nor_believed(listener):
    with pytest.raises(accrete.Unavailable, match="not from a node of this cluster"):
        connect(listener.address, 0).json("GET", "cluster")
    assert all(TOKEN not in shown for _, shown in listener.shown)


def test_whoever_takes_over_a_nodes_port_is_sent_no_request(listener):
    known = connect(listener.address, 0)
    listener.is_node = True
    known.json("GET", "cluster")
    listener.is_node, listener.shown = False, []
    with pytest.raises(accrete.Unavailable, match="not from a node of this cluster"):
        known.json("GET", "datasets/unpublished")
    assert [path for path, _ in listener.shown] == ["/health", "/api/v1/limits"]


def test_a_refusal_without_proof_is_believed_only_of_a_token_that_never_worked(listener):
    known = connect(listener.address, 0)
    listener.is_node = True
    known.json("GET", "cluster")
    listener.refusals = itertools.repeat(True)
    with pytest.raises(accrete.Unavailable, match="not from a node of this cluster"):
        known.json("GET", "cluster")
    with pytest.raises(accrete.Forbidden, match="go away"):
        connect(listener.address, 60).json("GET", "cluster")


def test_an_impostors_refusal_does_not_hide_the_next_address(listener):
    listener.is_node, listener.refusals = True, iter([True])
    addresses = [f"localhost:{listener.server_port}", listener.address]
    both = whereabouts.Whereabouts(addresses, None, None, TOKEN)
    assert connection.Connection(both, 60).json("GET", "limits")


def test_with_a_certificate_plain_text_is_not_tried(tmp_path):
    certificate = tmp_path / "cluster.pem"
    certificate.touch()
    assert whereabouts.find("127.0.0.1:1", TOKEN, certificate).certificate == certificate
    assert whereabouts.find("http://127.0.0.1:1", TOKEN, certificate).certificate is None


def test_the_furthest_sound_position_outlives_a_connection(
    listener: http.server.HTTPServer, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def position(version: int) -> str:
        fields = f"{7:016x}.{9:016x}.{version}"
        return f"{fields}.{zlib.crc32(fields.encode())}"

    monkeypatch.setenv("HOME", str(tmp_path))
    listener.is_node = True
    for told in (position(20), position(10), position(30).replace(".30.", ".31."), ""):
        listener.position = told
        connect(listener.address, 10).json("GET", "datasets")
    assert listener.positions[-1] == position(20)
