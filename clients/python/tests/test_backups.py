import pytest

import accrete


def test_a_restored_data_set_has_the_same_rows(cluster, allowed):
    cluster.load("original", {"halo": {"id": [2**63 - 1, -7], "mass": [0.5, 1e300]}})
    manifest = cluster.backup("original", allowed / "backups" / "one")
    assert sum(file["rows"] for file in manifest["files"]) == 2

    cluster.restore("copy", allowed / "backups" / "one")
    rows = cluster.query("?- halo(id, mass).", "copy")["answer"].tolist()
    assert sorted(rows) == [(-7, 1e300), (2**63 - 1, 0.5)]

    with pytest.raises(accrete.Forbidden, match="--backups"):
        cluster.backup("original", allowed / "elsewhere")
