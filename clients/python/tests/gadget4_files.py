"""A GADGET-4 run, read with h5py alone, as a check on what the cluster computes."""

from collections import defaultdict, namedtuple
from functools import cache

import h5py
import numpy as np

Halo = namedtuple("Halo", "descendant snapshot mass host")


class Run:
    """Its descendants are those that GADGET-4 wrote."""

    def __init__(self, folder):
        self.folder = folder
        self.snapshots = range(len(list(folder.glob("snapdir_*"))))
        self.haloes = {}
        self.redshift = {}
        for snapshot in self.snapshots:
            with h5py.File(next(folder.glob(f"snapdir_{snapshot:03d}/*.0.hdf5"))) as file:
                self.redshift[snapshot] = float(file["Header"].attrs["Redshift"])
            self._read_haloes(snapshot)
        self.progenitors = defaultdict(list)
        for id, halo in self.haloes.items():
            self.progenitors[halo.descendant].append(id)
        self.history = cache(self._history)

    def column(self, snapshot, dataset, files="groups_{:03d}/fof_subhalo_tab_*"):
        values = []
        for name in sorted(self.folder.glob(files.format(snapshot))):
            with h5py.File(name) as file:
                values += file[dataset][:].tolist() if dataset in file else []
        return values

    def particles(self, snapshot, kind="Subhalo"):
        """The set of particles of each subhalo or group, by its id."""
        ids = self.column(snapshot, "PartType1/ParticleIDs", "snapdir_{:03d}/*")
        starts, lengths = (
            self.column(snapshot, f"{kind}/{kind}{c}Type") for c in ("Offset", "Len")
        )
        return {
            snapshot * 10**12 + number: set(ids[start : start + length])
            for number, ((_, start), (_, length)) in enumerate(zip(starts, lengths))
        }

    def main_progenitor(self, halo):
        return max(self.progenitors[halo], key=lambda p: (self.history(p), -p), default=None)

    def branch(self, halo):
        return [] if halo is None else [halo, *self.branch(self.main_progenitor(halo))]

    def tree(self, halo):
        return {halo}.union(*map(self.tree, self.progenitors[halo]))

    def mass_bin(self, halo, width):
        return width * np.floor(np.log10(self.haloes[halo].mass) / width)

    def _history(self, halo):
        return self.haloes[halo].mass + max(map(self.history, self.progenitors[halo]), default=0)

    def _read_haloes(self, snapshot):
        base = snapshot * 10**12
        later = self.column(snapshot, "Subhalo/DescSubhaloNr", "groups_{:03d}/subhalo_desc_*")
        first = self.column(snapshot, "Group/GroupFirstSub")
        groups = self.column(snapshot, "Subhalo/SubhaloGroupNr")
        for number, mass in enumerate(self.column(snapshot, "Subhalo/SubhaloMass")):
            descendant = base + 10**12 + later[number] if later and later[number] >= 0 else -1
            host = base + first[groups[number]]
            self.haloes[base + number] = Halo(descendant, snapshot, mass, host)
