"""Writes one tree of three haloes in SubLink's and in Galacticus's format, for docs/guide/library.md."""

import h5py

with h5py.File("tree_extended.0.hdf5", "w") as sublink:
    sublink["SubhaloID"] = [1, 2, 3]
    sublink["DescendantID"] = [-1, 1, 1]
    sublink["SnapNum"] = [1, 0, 0]
    sublink["Mass"] = [3.0, 2.0, 1.0]
    sublink["FirstSubhaloInFOFGroupID"] = [1, 2, 3]

with h5py.File("trees.hdf5", "w") as galacticus:
    galacticus["forestHalos/nodeIndex"] = [1, 2, 3]
    galacticus["forestHalos/descendantIndex"] = [-1, 1, 1]
    galacticus["forestHalos/redshift"] = [0.0, 1.0, 1.0]
    galacticus["forestHalos/nodeMass"] = [3.0, 2.0, 1.0]
    galacticus["forestHalos/hostIndex"] = [1, 2, 3]
