# The documentation site. bin/site gathers the pages into docs_dir, and builds it.
site_name: Accrete
docs_dir: target/site-source
site_dir: target/site
use_directory_urls: false
hooks: [bin/lib/site_hooks.py]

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
  - Tutorial: docs/tutorial.md
  - Guides:
      - docs/install.md
      - docs/simulations.md
      - docs/refresh.md
      - docs/versions.md
      - docs/library.md
      - docs/python.md
      - docs/fast-rules.md
      - docs/console.md
      - docs/operations.md
      - docs/backup.md
  - Reference:
      - docs/language.md
      - docs/optimiser.md
      - docs/small-queries.md
      - docs/cli.md
      - docs/formats.md
      - docs/api.md
      - docs/limits.md
      - docs/storage-format.md
      - docs/glossary.md
  - Explanations:
      - ARCHITECTURE.md
      - docs/promises.md
      - docs/promise-list.md
      - docs/simulator.md
      - docs/sharing.md
      - docs/performance.md
      - docs/scale.md
      - docs/comparison.md
  - Project:
      - CONTRIBUTING.md
      - CHANGELOG.md
      - SECURITY.md
      - journal/README.md
