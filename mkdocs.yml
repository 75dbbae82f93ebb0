# The documentation site. bin/site gathers the pages into docs_dir, and builds it.
site_name: Accrete
docs_dir: target/site-source
site_dir: target/site
use_directory_urls: false

theme:
  name: material
  font: false
  features: [navigation.sections]

markdown_extensions:
  - toc: {permalink: true}
  - pymdownx.highlight
  - pymdownx.superfences

nav:
  - Accrete: README.md
  - Contents: docs/README.md
  - docs/known-issues.md
  - Guide:
      - docs/guide/install.md
      - docs/guide/tutorial.md
      - docs/guide/simulations.md
      - docs/guide/library.md
      - docs/guide/python.md
      - docs/guide/sql-and-pandas.md
      - docs/guide/refresh.md
      - docs/guide/versions.md
      - docs/guide/why.md
      - docs/guide/sums-along-trees.md
      - docs/guide/fast-rules.md
      - docs/guide/console.md
      - docs/guide/comparison.md
  - Operations:
      - docs/operations/cluster.md
      - docs/operations/slurm.md
      - docs/operations/moving.md
      - docs/operations/security.md
      - docs/operations/sharing.md
      - docs/operations/monitoring.md
      - docs/operations/loads.md
      - docs/operations/profiling.md
      - docs/operations/repair.md
      - docs/operations/backup.md
      - docs/operations/upgrading.md
      - docs/operations/performance.md
      - docs/operations/scale.md
  - Reference:
      - docs/reference/language.md
      - docs/reference/cli.md
      - docs/reference/formats.md
      - docs/reference/api.md
      - docs/reference/limits.md
      - docs/reference/glossary.md
  - Internals:
      - ARCHITECTURE.md
      - docs/internals/mechanisms.md
      - docs/internals/optimiser.md
      - docs/internals/small-queries.md
      - docs/internals/storage-format.md
      - verification/README.md
      - verification/promise-list.md
      - verification/simulator.md
  - Project:
      - CONTRIBUTING.md
      - CHANGELOG.md
      - SECURITY.md
