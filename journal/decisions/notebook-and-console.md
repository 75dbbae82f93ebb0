# The Python client and the console

## Rows travel as blocks

Analysts' ids need all 64 bits, and the API offers JSON, text and binary row blocks. For one page of 65,536
rows of two ids, fetching and decoding took 160 ms as JSON and 14 ms as a block, which numpy reads with no
loop. With blocks, 10 million such rows loaded from arrays in 1.1 s and came back in 0.8 s, digest checked.
(Single runs: four local nodes of two threads, on 32 cores at a load of about 65.)

The other danger to ids is on the way in. numpy turns `[1, 2**63]` into floats, and pandas does so to any
integer column with a gap. So lists stay Python objects until their column's type is known, and floats are
refused in integer columns even when they look whole.

Files are not read in Python. A second set of readers would need h5py and pyarrow and would disagree with
the first in its corners, so `load_files` runs the `accrete` command. The price is that it needs Java.

## A build backend of our own

pip fetches setuptools before it builds, which fails with no network, and one of our two test Pythons had
setuptools but not `wheel`, which `--no-build-isolation` would need. A pure-Python wheel is a zip with three
small files added, so a 50-line backend in the tree writes it. It installs offline, with or without isolation.

## Signing in to the console

| option | why not, or why |
| --- | --- |
| the token in the link | the operator's never expires, and would stay in histories and show in `ps` |
| no token on loopback | login nodes have many users, and any web page can reach loopback |
| a short-lived token in the link | if a token can make a fresh one, an analyst's never expires |
| **a random code that one node exchanges for the token, once** | nothing lasting is in the link, and nothing new is signed |

Only the last was built. With no cookies, the API can allow any origin, which lets a page carry on at
another node when its own is killed.

## What using it turned up

- The first plot of a recovery showed a spike of 18.7 million new facts a second, against about 2 million
  before it. The stage's totals read 0 during a rewind, and their return was counted as news. Rates are now
  taken from the highest total so far.
- A straggler was first a node 25 points busier than twice the median. In the picture, a program with one
  hot key showed as 44% on nodes of two threads; with 16 it would have gone unmarked. The margin is now half
  a thread.
- The library could not read the files that the presets were made for: it calls a halo `id`, and they knew
  only `halo`. Each had been tested alone. Galacticus's files also lack snapshot numbers, hence
  `rules/from-galacticus.dl`.
- The file readers refused NaN, but a row block could carry one in, and it came out in an answer. The API
  now refuses it.

## Kept plots, and libraries

At first the cluster kept no time series, so a page opened after a query had ended showed no plots. The leader now samples
each query (`TimelineSampler`), merging neighbours to stay within 120 samples, and the page computes nothing.

The hand-written editor and plots gave way to CodeMirror 6 and uPlot. CodeMirror 6 is a dozen ES modules that expect a bundler.
Adding npm to the build, or committing a bundle, seemed worse than rewriting their imports as the node serves them from
WebJars, which takes one regular expression. It mounts in a shadow root, where its styles pass the security policy.

A table that scrolls sideways shows the first digits of an id at its edge, and they look like a small id. Tables that do not
fit now become lists of labelled values.
