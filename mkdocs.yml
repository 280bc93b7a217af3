# `make docs` builds this into out/site. The pages are the repository's own: see docs/site/pages.py.
site_name: saltpan
site_description: Shared arrays on a cluster's memory and flash, used through transactions
docs_dir: docs/site/assets
site_dir: out/site
use_directory_urls: false
strict: true
hooks: [docs/site/pages.py]
watch: [README.md, docs, journal, python]
validation:
  anchors: warn
  omitted_files: ignore

theme:
  name: material
  font: false
  icon: {logo: material/waves}
  features: [navigation.sections, navigation.footer, content.code.copy, search.highlight]
  palette:
    - {media: "(prefers-color-scheme: light)", scheme: default, primary: teal}
    - {media: "(prefers-color-scheme: dark)", scheme: slate, primary: teal}
extra_css: [site.css]

markdown_extensions:
  - pymdownx.superfences
  - toc: {permalink: true}

plugins:
  - search
  - mkdocstrings:
      handlers:
        python:
          paths: [python]
          options:
            docstring_style: google
            docstring_section_style: list
            heading_level: 3
            members_order: source
            filters: ["!^_"]
            show_root_heading: true
            show_root_full_path: false
            show_signature_annotations: true
            separate_signature: true
            show_bases: false
            show_source: false
            line_length: 88

nav:
  - Overview: README.md
  - For scientists:
      - Tutorial: docs/tutorial.md
      - Python guide: docs/guide.md
      - docs/xarray.md
      - docs/files.md
      - docs/archives.md
      - docs/sharing.md
      - docs/jobs.md
      - docs/mpi.md
      - docs/c-and-fortran.md
  - For operators:
      - docs/runbook.md
      - docs/recovery.md
      - docs/upgrading.md
      - docs/capacity.md
      - docs/security.md
  - Evidence:
      - docs/guarantees.md
      - docs/results.md
      - Promises and their tests: tests/promises.toml.md
      - tests/README.md
      - bench/README.md
  - Reference:
      - docs/api.md
      - Commands: crates/saltpan-cli/help/index.md
      - Settings: crates/saltpan-node/src/config.rs.md
  - For developers:
      - docs/design.md
      - docs/architecture.md
      - crates/README.md
      - CONTRIBUTING.md
      - journal/README.md
      - CHANGELOG.md
