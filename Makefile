# make test    set up what is missing, then run every test
# make lint    formatters, linters and type checks
# make demo    set up what is missing, then run `saltpan demo`
#
# You need Rust (https://rustup.rs), a C compiler and Python 3.11 or later.

PYTHON ?= python3
VENV ?= .venv
BIN := $(VENV)/bin
# Each pytest worker runs a whole pool, so more than a few only slow each other down.
WORKERS ?= $(shell n=$$(nproc); echo $$((n < 8 ? 2 : 6)))
# The regression tests have the machine to themselves, and mostly wait.
REGRESSION_WORKERS ?= $(shell n=$$(nproc); echo $$((n < 16 ? $(WORKERS) : 8)))
# With few cores the suites take turns, or a compiler would starve the pools into missing deadlines.
SUITES_AT_ONCE ?= $(shell n=$$(nproc); echo $$((n < 8 ? 1 : 2)))
DEBIAN_PACKAGES := gfortran libmimalloc-dev libmpich-dev libopenmpi-dev mpich openmpi-bin iproute2 libucx-dev netcdf-bin nftables pkg-config ferret-datasets prometheus shellcheck slurm-client slurmctld slurmd systemd tmux
SCRIPTS := .ci/run .ci/install-packages deploy/slurm/drain-hook deploy/slurm/job.sbatch deploy/wheel/build deploy/wheel/cc
TIMED_TESTS := tests/test_costs.py tests/test_hostile.py
# Only root can act as a second user. For anyone else those tests are counted as left out.
NEED_ROOT := $(if $(filter 0,$(shell id -u)),,-- --skip users::)
# Cargo would otherwise take make's two jobs for its own limit.
APART := MAKEFLAGS= MFLAGS=

.PHONY: build-tests test test-rust test-python test-regressions test-hostile test-mpi test-planted lint lint-rust lint-python lint-deploy format demo docs install wheel packages

test: packages
	$(MAKE) -j$(SUITES_AT_ONCE) --keep-going --output-sync=target test-rust test-python test-planted
	$(MAKE) --old-file=install --keep-going test-regressions test-hostile

build-tests:
	$(APART) cargo test --locked --workspace --no-run

test-rust:
	$(APART) cargo test --locked --workspace --no-fail-fast $(NEED_ROOT)

test-python: install
	$(APART) $(BIN)/pytest -n $(WORKERS) --dist worksteal --durations 10 --ignore tests/regressions $(TIMED_TESTS:%=--ignore %)

# Many of these spin a node or fill its flash, so they do not run beside the others.
test-regressions: install
	$(APART) $(BIN)/pytest -n $(REGRESSION_WORKERS) --dist worksteal --durations 10 tests/regressions

# These time a victim's commits, which other tests on the same disk would delay, so they run alone.
test-hostile: install
	$(APART) $(BIN)/pytest $(TIMED_TESTS)

# mpi4py's own suite on each MPI library, with its buffers in views and in spilled memory.
test-mpi: packages install
	SALTPAN_TEST_ALL_MPI=1 $(BIN)/pytest -n 2 tests/test_mpi.py

# Shows that the history checker catches bugs that are planted in real nodes.
test-planted: install
	$(APART) cargo build --locked --release -p saltpan-cli --features saltpan-proto/planted --target-dir target/planted
	SALTPAN_PLANTED_COMMAND=$(abspath target/planted/release/saltpan) $(BIN)/pytest -n 2 -k planted tests/test_history.py

lint: lint-rust lint-python lint-deploy

lint-rust:
	cargo fmt --all --check
	cargo clippy --locked --workspace --all-targets -- -D warnings

lint-python: $(VENV)/locked
	$(BIN)/ruff format --check
	$(BIN)/ruff check
	$(BIN)/mypy

lint-deploy: packages
	shellcheck $(SCRIPTS)
	promtool check rules deploy/prometheus/alerts.yml
	promtool test rules deploy/prometheus/alerts.test.yml

format: $(VENV)/locked
	cargo fmt --all
	$(BIN)/ruff format

demo: install
	PATH="$(abspath $(BIN)):$$PATH" saltpan demo

# The package and the command, into the virtual environment. Cargo rebuilds only what has changed.
install: $(VENV)/locked
	@echo "Building saltpan. The first time takes a few minutes."
	$(APART) $(BIN)/pip install --quiet --no-build-isolation --no-deps --force-reinstall .

# The documentation site, into out/site. A broken link fails it.
docs: $(VENV)/site/locked
	PATH="$(abspath $(VENV))/site/bin:$$PATH" NO_MKDOCS_2_WARNING=1 mkdocs build

$(VENV)/site/locked: docs/site/requirements.txt | $(VENV)
	$(PYTHON) -m venv $(VENV)/site
	$(VENV)/site/bin/pip install --quiet --requirement $<
	touch $@

# dist/saltpan-*-manylinux_2_28_*.whl, which runs on RHEL 8 and anything newer.
wheel:
	deploy/wheel/build

packages:
	.ci/install-packages $(DEBIAN_PACKAGES)

# Made first, since `venv` fails if another makes the folder at the same moment.
$(VENV):
	mkdir -p $@

$(VENV)/locked: requirements-dev.lock | $(VENV)
	$(PYTHON) -m venv $(VENV)
	$(BIN)/pip install --quiet --requirement $<
	touch $@

# libsaltpan with its header, pkg-config files and Fortran module. See docs/c-and-fortran.md.
PREFIX ?= /usr/local
.PHONY: install-c
install-c:
	crates/saltpan-c/install.sh $(PREFIX)
