"""Lets the tutorial and the tests run without a real simulation. This is not physics.

usage: python3 made_up_simulation.py FOLDER
"""

import sys
from pathlib import Path

import h5py
import numpy as np

SNAPSHOTS = 24
_FEWEST_PARTICLES = 20
_PARTICLE_MASS = 0.25
_CHUNKS = 2


def write_simulation(folder):
    """Writes snapshots and catalogues in GADGET-4's layout.

    Returns each halo's descendant by id, or -1. Haloes are split backwards in time: most of a halo
    was its main progenitor, some may have been another, and the rest was in no halo.
    """
    random = np.random.default_rng(1)
    everything = np.arange(1, 10_001, dtype=np.uint64)
    haloes = [(particles, -1) for particles in np.split(everything, [6000, 8500, 9500])[:3]]
    descendants = {}
    for snapshot in reversed(range(SNAPSHOTS)):
        haloes = [halo for halo in haloes if len(halo[0]) >= _FEWEST_PARTICLES]
        haloes.sort(key=lambda halo: -len(halo[0]))
        _write_snapshot(Path(folder), snapshot, [halo[0] for halo in haloes], everything)
        earlier = []
        for number, (particles, descendant) in enumerate(haloes):
            halo = snapshot * 10**12 + number
            descendants[halo] = descendant
            merged = 0.4 * random.random() ** 4
            ends = (np.array([0.85 - merged, 0.85]) * len(particles)).astype(int)
            earlier += [(part, halo) for part in np.split(particles, ends)[:2]]
        haloes = earlier
    return descendants


def _write_snapshot(folder, snapshot, haloes, everything):
    """Each halo is a subhalo, and a group of its own."""
    lengths = np.array([len(halo) for halo in haloes], np.int32)
    bound = np.concatenate([everything[:0], *haloes])
    most_bound = np.array([halo[0] for halo in haloes], np.uint64)
    ids = np.concatenate([bound, np.setdiff1d(everything, bound)])
    header = {"Time": (snapshot + 1) / SNAPSHOTS}
    for chunk in range(_CHUNKS):
        particles = np.array_split(ids, _CHUNKS)[chunk]
        with _create(folder, "snapdir", "snapshot", snapshot, chunk) as file:
            file["PartType1/ParticleIDs"] = particles
            file.create_group("Header").attrs.update(
                header,
                NumFilesPerSnapshot=_CHUNKS,
                NumPart_ThisFile=[0, len(particles)],
                NumPart_Total=[0, len(ids)],
            )
        here = np.array_split(lengths, _CHUNKS)[chunk]
        with _create(folder, "groups", "fof_subhalo_tab", snapshot, chunk) as file:
            attributes = file.create_group("Header").attrs
            attributes.update(header, NumFiles=_CHUNKS)
            for kind, count in [("Group", "Ngroups"), ("Subhalo", "Nsubhalos")]:
                attributes.update({f"{count}_ThisFile": len(here), f"{count}_Total": len(haloes)})
                if len(here):
                    file[f"{kind}/{kind}Len"] = here
                    file[f"{kind}/{kind}LenType"] = np.column_stack([0 * here, here])
                    file[f"{kind}/{kind}Mass"] = here * _PARTICLE_MASS
            if len(here):
                file["Group/GroupNsubs"] = np.ones_like(here)
                file["Subhalo/SubhaloIDMostbound"] = np.array_split(most_bound, _CHUNKS)[chunk]
                file["Subhalo/SubhaloVmax"] = 20 * here ** (1 / 3)


def _create(folder, directory, base, snapshot, chunk):
    parent = folder / f"{directory}_{snapshot:03d}"
    parent.mkdir(parents=True, exist_ok=True)
    return h5py.File(parent / f"{base}_{snapshot:03d}.{chunk}.hdf5", "w")


if __name__ == "__main__":
    write_simulation(sys.argv[1])
