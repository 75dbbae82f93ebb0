"""Without TLS, a bit that flips between the client and a node changes nothing."""

import http.client

NUMBER = ".decl n(x: number) .output n  n(%d)."


class Once:
    """Replaces some bytes by others, the first time that it sees them."""

    def __init__(self, sound, damaged):
        self._change = (sound, damaged)
        self.struck = False

    def __call__(self, data):
        if self.struck or self._change[0] not in data:
            return data
        self.struck = True
        return data.replace(*self._change, 1)


def test_a_damaged_target_drops_no_other_data_set(plain, monkeypatch):
    for name in ("run2", "run3"):
        plain.load(name, {"n": [(1,)]})
    damage, send = Once(b"datasets/run2", b"datasets/run3"), http.client.HTTPConnection.send
    monkeypatch.setattr(http.client.HTTPConnection, "send", lambda to, data: send(to, damage(data)))
    plain.drop("run2")
    assert damage.struck
    assert [each["name"] for each in plain.datasets()] == ["run3"]


def test_a_damaged_reply_delivers_no_other_querys_rows(plain, monkeypatch):
    other = plain.submit(NUMBER % 1)
    other.wait()
    damage = Once(b'"id":"%d"' % (int(other.id) + 1), b'"id":"%d"' % int(other.id))
    read = http.client.HTTPResponse.read
    monkeypatch.setattr(http.client.HTTPResponse, "read", lambda reply: damage(read(reply)))
    assert plain.query(NUMBER % 2)["n"].tolist() == [(2,)]
    assert damage.struck
