"""friends-of-friends against a comparison of every pair."""

import numpy as np
import pytest


@pytest.mark.parametrize(
    "particles, linking_length",
    [(1500, 0.3), (1500, 0.75), (20, 0.9), (8, 1.1)],
    ids=["clumps", "near percolation", "three cells", "one cell"],
)
def test_groups_wrap_round_the_box(cluster, particles, linking_length):
    random = np.random.default_rng(particles)
    side = 7.5
    points = random.random((particles, 3)) * side
    # A clump on a corner, whose coordinates lie on both sides of the box's faces.
    points[::3] = random.normal(0, 0.3, points[::3].shape)
    apart = points[:, None] - points
    apart -= side * np.round(apart / side)
    friends = np.linalg.norm(apart, axis=2) < linking_length * side / np.cbrt(particles)
    labels = np.arange(particles)
    while (labels != (least := np.where(friends, labels, particles).min(axis=1))).any():
        labels = least

    facts = {
        "PartType1_Coordinates": [(id, 0, *point) for id, point in enumerate(points.tolist())],
        "header": [(0, "BoxSize", side)],
    }
    params = {"linking_length": linking_length, "min_particles": 1}
    answer = cluster.query("friends-of-friends", facts=facts, params=params)
    assert dict(answer["fof_member"].tolist()) == dict(enumerate(labels.tolist()))
