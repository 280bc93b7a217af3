# make demo    build the command, and run `saltpan demo`
# make check   lint, types and the quick tests
# make test    set up what is missing, then run every test
#
# You need Rust (https://rustup.rs), a C compiler and Python 3.11 or later.

PYTHON ?= python3
VENV ?= .venv
BIN := $(VENV)/bin
CORES := $(shell nproc)
# Each pytest worker runs a whole pool, of up to eight nodes. More workers starve large commits past their 10 s.
WORKERS ?= $(shell echo $$(($(CORES) < 12 ? 2 : $(CORES) / 4)))
FEW_WORKERS := $(shell echo $$(($(CORES) < 16 ? 2 : 4)))
# With few cores the suites take turns.
SUITES_AT_ONCE ?= $(shell echo $$(($(CORES) < 16 ? 1 : 2)))
DEBIAN_PACKAGES := cdo fuse3 nco r-cran-ncdf4 gfortran libmimalloc-dev libmpich-dev libopenmpi-dev mpich openmpi-bin iproute2 libucx-dev e2fsprogs mmdebstrap netcdf-bin nftables pkg-config ferret-datasets prometheus shellcheck slurm-client slurmctld slurmd systemd tmux
SCRIPTS := tests/guest/build $(wildcard tests/guest/*.sh) .ci/run .ci/install-packages deploy/slurm/drain-hook deploy/slurm/job.sbatch deploy/wheel/build deploy/wheel/cc
# The other tests of datasets compare with xarray's Zarr backend, which at that version cannot use Zarr 3.1.
LOWEST_TESTS := tests/datasets/test_xarray_dask.py tests/datasets/test_xarray_suite.py tests/transfer/test_read_back.py tests/groups/test_groups.py tests/datasets/test_dask_clusters.py -k "not tree.zarr and not roundtrip_endian"
QUICK_RUST_TESTS := array budget cache directory eviction fake frames selection series store tile
TIMED_TESTS := tests/limits/test_costs.py tests/security/test_hostile.py
# Only root can act as a second user. For anyone else those tests are counted as left out.
NEED_ROOT := $(if $(filter 0,$(shell id -u)),,-- --skip users::)
# Cargo would otherwise take make's two jobs for its own limit.
APART := MAKEFLAGS= MFLAGS=

.PHONY: check check-rust check-python build-tests build-rust-tests build-planted build-last-release build-guest test test-rust test-python test-waiting test-lowest test-hostile test-mpi test-planted test-rare lint lint-rust lint-python lint-deploy format demo docs install install-lowest wheel packages

check:
	$(MAKE) -j --keep-going --output-sync=target lint-rust lint-python check-rust check-python

# The unit tests, and those that need no pool.
check-rust:
	$(APART) cargo test --locked --workspace --no-fail-fast --lib --bins $(QUICK_RUST_TESTS:%=--test %) $(NEED_ROOT)

check-python: install
	$(APART) $(BIN)/pytest -q -n $(WORKERS) --dist worksteal -m quick

# No compiler or simulation runs beside the pools, which it would starve into missing deadlines.
test: packages
	$(MAKE) -j --keep-going --output-sync=target build-tests
	status=0; for suites in "test-python test-waiting" "test-planted test-lowest" test-rust test-hostile; do \
		$(MAKE) -j$(SUITES_AT_ONCE) $(BUILT) --keep-going --output-sync=target $$suites || status=$$?; \
	done; exit $$status

BUILT := --old-file=install --old-file=install-lowest --old-file=build-planted --old-file=build-last-release
build-tests: install install-lowest build-planted build-last-release build-rust-tests build-guest

# The command of release 0.2, from this repository's history, for the first step of an upgrade.
# It only starts and stops small pools, so it is not optimised.
LAST_RELEASE := 1a7b8c16c36915dae1b62af79117f5ad154a8099
build-last-release: target/last-release/saltpan
target/last-release/saltpan:
	mkdir -p $(@D)/source
	git archive --output $(@D)/source.tar $(LAST_RELEASE) Cargo.toml Cargo.lock crates bench/saltpan-bench
	tar xf $(@D)/source.tar -C $(@D)/source
	$(APART) cargo build --locked -p saltpan-cli --manifest-path $(@D)/source/Cargo.toml --target-dir $(@D)/build \
		--config profile.dev.opt-level=0 --config 'profile.dev.package."*".opt-level=0' \
		--config profile.dev.package.xxhash-rust.opt-level=2 --config profile.dev.debug=false --config profile.dev.incremental=false
	mv $(@D)/build/debug/saltpan $@
	rm -r $(@D)/build $(@D)/source $(@D)/source.tar

# An emulated machine with cgroup v2, systemd and Slurm. Only root builds it.
build-guest: target/guest/built
target/guest/built: tests/guest/build | packages
	$< $(@D)

build-rust-tests:
	$(APART) cargo test --locked --workspace --no-run

test-rust:
	$(APART) cargo test --locked --workspace --no-fail-fast $(NEED_ROOT)

test-python: install build-last-release
	$(APART) $(BIN)/pytest -n $(WORKERS) --dist worksteal --durations 10 -m "not waits" $(TIMED_TESTS:%=--ignore %)

# These mostly wait for the pool's timers, so they run beside the others.
test-waiting: install
	$(APART) $(BIN)/pytest -n 2 --dist worksteal -m waits

# With the lowest versions of xarray and the others that pyproject.toml allows.
test-lowest: install-lowest
	$(APART) $(VENV)/lowest/bin/pytest -q -n $(FEW_WORKERS) --dist worksteal $(LOWEST_TESTS)

# The known issues that most runs do not show.
test-rare: install
	$(BIN)/pytest -n $(FEW_WORKERS) --rare-bugs

# These time a victim's commits, which other tests on the same disk would delay, so they run alone.
test-hostile: install
	$(APART) $(BIN)/pytest $(TIMED_TESTS)

# mpi4py's own suite on each MPI library, with its buffers in views and in spilled memory.
test-mpi: packages install
	SALTPAN_TEST_ALL_MPI=1 $(BIN)/pytest -n 2 tests/mpi/test_mpi.py

# Shows that the history checker catches bugs that are planted in real nodes.
test-planted: install build-planted
	SALTPAN_PLANTED_COMMAND=$(abspath target/planted/release/saltpan) $(BIN)/pytest -n $(FEW_WORKERS) -k planted tests/faults/test_history.py

build-planted:
	$(APART) cargo build --locked --release -p saltpan-cli --features saltpan-proto/planted --target-dir target/planted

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

# It needs no Python.
demo:
	@echo "Building saltpan. The first time takes a few minutes."
	$(APART) cargo build --quiet --locked --release -p saltpan-cli -p saltpan-bench
	target/release/saltpan demo

# The package and the command, into the virtual environment. Cargo rebuilds only what has changed.
# setuptools would keep files that have been deleted since in its `build` folder.
install: $(VENV)/locked
	@echo "Building saltpan. The first time takes a few minutes."
	rm -rf build out/wheel
	$(APART) $(BIN)/pip wheel --quiet --no-build-isolation --no-deps --wheel-dir out/wheel .
	$(BIN)/pip install --quiet --no-deps --force-reinstall out/wheel/*.whl

install-lowest: install $(VENV)/lowest/locked
	$(VENV)/lowest/bin/pip install --quiet --no-deps --force-reinstall out/wheel/*.whl

$(VENV)/lowest/locked: requirements-lowest.lock | $(VENV)
	$(PYTHON) -m venv $(VENV)/lowest
	$(VENV)/lowest/bin/pip install --quiet --requirement $<
	touch $@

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
