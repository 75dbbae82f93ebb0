"""The library and the daily questions on a real GADGET-4 run, against plain Python."""

from collections import Counter, defaultdict

import numpy as np
import pytest
from conftest import real_data

import accrete

pytest.importorskip("h5py")
from gadget4_files import Run  # noqa: E402

LAST = 23


@pytest.fixture(scope="module")
def run(cluster):
    """It is loaded as `real`."""
    folder = real_data("gadget4/output")
    fields = ["PartType1/Coordinates", "Group/Group_M_Crit200", "Subhalo/SubhaloLen"]
    cluster.load_simulation("real", folder, fields=fields)
    cluster.query("gadget4-trees", "real", save_as="real")
    yield Run(folder)
    cluster.drop("real")


def assert_close(found, expected):
    np.testing.assert_allclose(found.tolist(), expected, rtol=1e-12, atol=1e-14)


def test_every_particles_path(cluster, run):
    stays = defaultdict(list)
    for snapshot in run.snapshots:
        for halo, particles in run.particles(snapshot).items():
            for particle in particles:
                stays[particle].append(halo)
    trees = {halo: run.tree(halo) for halo in run.haloes}

    def move(before, halo):
        if before is None:
            return "accretion"
        if before in run.progenitors[halo]:
            return "main" if before == run.main_progenitor(halo) else "merger"
        return "return" if before in trees[halo] else "transfer"

    expected = [
        (particle, step, run.haloes[halo].snapshot, halo, move(before, halo))
        for particle, path in sorted(stays.items())
        for step, (before, halo) in enumerate(zip([None, *path], path), 1)
    ]
    assert len(expected) == 176_916 and len({row[-1] for row in expected}) == 5
    answer = cluster.query("particle-path", "real", {"particle": np.arange(1, 32**3 + 1)})
    assert answer["particle_path"].tolist() == expected


@pytest.mark.parametrize("end, width, lightest", [(LAST, 1, 0), (15, 0.5, 10)])
def test_accretion_histories(cluster, run, end, width, lightest):
    bins = defaultdict(list)
    for id, halo in run.haloes.items():
        if halo.snapshot == end and halo.host == id and halo.mass >= lightest:
            fractions = np.zeros(end + 1)
            for each in map(run.haloes.get, run.branch(id)):
                fractions[each.snapshot] = each.mass / halo.mass
            bins[run.mass_bin(id, width)].append(fractions)
    expected = [
        (edge, s, run.redshift[s], len(f), np.count_nonzero(f), *np.quantile(f, [0.16, 0.5, 0.84]))
        for edge in sorted(bins)
        for s, f in enumerate(np.transpose(bins[edge]))
    ]
    params = {"snapshot": -1 if end == LAST else end, "bin_width": width, "min_mass": lightest}
    answer = cluster.query("accretion-histories", "real", params=params)
    assert_close(answer["accretion_history"], expected)


def test_merger_rates(cluster, run):
    counts = defaultdict(Counter)
    for id, halo in run.haloes.items():
        count = counts[run.mass_bin(id, 1), halo.snapshot]
        count["haloes"] += 1
        main = run.main_progenitor(id)
        for secondary in set(run.progenitors[id]) - {main}:
            side = map(run.haloes.get, run.branch(secondary))
            peak = max(side, key=lambda each: (each.mass, each.snapshot))
            then = [p for p in map(run.haloes.get, run.branch(main)) if p.snapshot <= peak.snapshot]
            ratio = min(peak.mass / then[0].mass, then[0].mass / peak.mass) if then else 0
            count["major" if ratio >= 0.25 else "minor" if ratio >= 0.1 else "neither"] += 1
    expected = []
    for (edge, s), count in sorted(counts.items()):
        haloes, major, minor = count["haloes"], count["major"], count["minor"]
        exposure = haloes * (run.redshift[s - 1] - run.redshift[s])
        rates = (major / exposure, minor / exposure)
        expected.append((edge, s, run.redshift[s], haloes, major, minor, *rates))
    found = cluster.query("merger-rates", "real")["merger_rate"]
    assert found["major"].sum() > 0 and found["minor"].sum() > 0
    assert_close(found, expected)


def test_matching_with_an_earlier_time_of_the_same_run(cluster, run):
    here, there = run.particles(LAST), run.particles(18)

    def best(particles, others):
        return max(others, key=lambda other: (len(particles & others[other]), -other))

    expected = {
        (halo, other, len(mine & there[other]), len(mine), len(there[other]))
        for halo, mine in here.items()
        if mine & there[other := best(mine, there)] and best(there[other], here) == halo
    }
    cluster.load_simulation("real-twin", run.folder, snapshots=18)
    program = '.include "match-runs"\n.input other_member(dataset="real-twin", relation="member")'
    answer = cluster.query(program, "real", params={"other_snapshot": 18})
    assert 0 < len(expected) < len(here) and set(answer["counterpart"].tolist()) == expected


@pytest.mark.parametrize("snapshot", [8, LAST])
def test_friends_of_friends_finds_gadget4s_own_groups(cluster, run, snapshot):
    groups = run.particles(snapshot, "Group").values()
    answer = cluster.query("friends-of-friends", "real", params={"snapshot": snapshot})
    assert set(answer["fof_group"].tolist()) == {(min(each), len(each)) for each in groups}
    assert set(answer["fof_member"].tolist()) == {(p, min(each)) for each in groups for p in each}


def test_main_branches_have_the_files_fields(cluster, run):
    chosen = [LAST * 10**12 + number for number in (0, 1, 4)]
    fields = "Group_M_Crit200, SubhaloLen, position.y, header.Redshift"
    expected = []
    for galaxy in chosen:
        for id in run.branch(galaxy):
            halo, (snapshot, number) = run.haloes[id], divmod(id, 10**12)
            group = run.column(snapshot, "Subhalo/SubhaloGroupNr")[number]
            m200 = run.column(snapshot, "Group/Group_M_Crit200")[group]
            length = run.column(snapshot, "Subhalo/SubhaloLen")[number]
            y = run.column(snapshot, "Subhalo/SubhaloPos")[number][1]
            expected.append((galaxy, id, *halo, m200, length, y, run.redshift[snapshot]))
    assert cluster.dataset("real").main_branches(chosen, fields).array().tolist() == expected


def test_trees_of_the_haloes_that_pass_a_filter(cluster, run):
    chosen = [id for id, halo in run.haloes.items() if halo.snapshot == 20 and halo.mass > 100]
    trees = cluster.dataset("real").trees(where="snapshot == 20 and mass > 100").array()
    assert set(trees[["galaxy", "halo", "main"]].tolist()) == {
        (galaxy, id, id in (galaxy, run.main_progenitor(run.haloes[id].descendant)))
        for galaxy in chosen
        for id in run.tree(galaxy)
    }


def test_a_tree_is_drawn_against_redshift(cluster, run):
    pytest.importorskip("matplotlib").use("agg")
    real, galaxy = cluster.dataset("real"), LAST * 10**12
    with pytest.raises(accrete.InputError, match=r"fields=\['redshift'\]"):
        accrete.plot_tree(real.trees(galaxy), time="redshift")
    axes = accrete.plot_tree(real.trees(galaxy, "redshift"), time="redshift")
    expected = sorted(run.redshift[run.haloes[id].snapshot] for id in run.branch(galaxy))
    assert_close(np.sort(axes.collections[1].get_offsets()[:, 1]), expected)
    assert axes.yaxis_inverted() and axes.get_ylabel() == "redshift"
