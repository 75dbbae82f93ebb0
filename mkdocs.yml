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
  - Tutorial: docs/guide/tutorial.md
  - Guides:
      - docs/guide/install.md
      - docs/guide/simulations.md
      - docs/guide/refresh.md
      - docs/guide/versions.md
      - docs/guide/library.md
      - docs/guide/python.md
      - docs/guide/fast-rules.md
      - docs/guide/console.md
      - docs/operations/cluster.md
      - docs/operations/backup.md
  - Reference:
      - docs/reference/language.md
      - docs/internals/optimiser.md
      - docs/internals/small-queries.md
      - docs/reference/cli.md
      - docs/reference/formats.md
      - docs/reference/api.md
      - docs/reference/limits.md
      - docs/internals/storage-format.md
      - docs/reference/glossary.md
  - Explanations:
      - ARCHITECTURE.md
      - verification/README.md
      - verification/promise-list.md
      - docs/internals/simulator.md
      - docs/operations/sharing.md
      - docs/operations/performance.md
      - docs/operations/scale.md
      - docs/guide/comparison.md
  - Project:
      - CONTRIBUTING.md
      - CHANGELOG.md
      - SECURITY.md
