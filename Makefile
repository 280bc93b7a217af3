# make demo    build the command, and run `saltpan demo`
# make check   lint, types and the quick tests
# make test    set up what is missing, then run every test
#
# You need Rust (https://rustup.rs), a C compiler and Python 3.11 or later.

PYTHON ?= python3
VENV ?= .venv
BIN := $(VENV)/bin
CORES := $(shell nproc)
# A test uses two thirds of a core on average. The queue holds back those that use much more.
WORKERS ?= $(shell echo $$(($(CORES) < 12 ? 2 : $(CORES) * 3 / 4)))
FEW_WORKERS := $(shell echo $$(($(CORES) < 16 ? 2 : 4)))
# With few cores the builds and suites take turns.
AT_ONCE := -j$(shell [ $(CORES) -ge 16 ] || echo 1)
DEBIAN_PACKAGES := cdo fuse3 nco r-cran-ncdf4 gfortran libmimalloc-dev libmpich-dev libopenmpi-dev mpich openmpi-bin iproute2 libucx-dev e2fsprogs mmdebstrap netcdf-bin nftables openssl pkg-config ferret-datasets prometheus rpm shellcheck slurm-client slurmctld slurmd systemd tmux
SCRIPTS := tests/guest/build $(wildcard tests/guest/*.sh) .ci/run .ci/run-rust-test .ci/install-packages deploy/slurm/drain-hook deploy/slurm/job.sbatch deploy/wheel/build deploy/wheel/cc deploy/package/build deploy/package/postinst deploy/package/prerm
# The other tests of datasets compare with xarray's Zarr backend, which at that version cannot use Zarr 3.1.
LOWEST_TESTS := tests/datasets/test_xarray_dask.py tests/datasets/test_xarray_suite.py tests/transfer/test_read_back.py tests/groups/test_groups.py tests/datasets/test_dask_clusters.py -k "not tree.zarr and not roundtrip_endian"
QUICK_RUST_TESTS := array budget cache directory eviction fake frames schema selection series store tile
RUST_PARTS := consensus engine sim rest
TIMED_TESTS := tests/limits/test_costs.py tests/security/test_hostile.py
# Only root can act as a second user. For anyone else those tests are counted as left out.
NEED_ROOT := $(if $(filter 0,$(shell id -u)),,-- --skip users::)
# Cargo would otherwise take make's jobs for its own limit.
APART := MAKEFLAGS= MFLAGS=
# For what can wait: it gets only the cores that the pools leave, so it makes none miss a deadline.
IDLE := $(APART) chrt --idle 0
# Tests that call cargo find their builds done here, and do not wait for the wheel's lock.
TOOLS := CARGO_TARGET_DIR=$(abspath target/tools)
PLANTED := SALTPAN_PLANTED_COMMAND=$(abspath target/planted/release/saltpan)

.PHONY: check check-rust check-python lint lint-rust lint-python lint-deploy format demo docs packages
.PHONY: build-wheel build-rust-tests build-planted build-last-release build-guest build-minio build-tools install install-lowest wheel deb-and-rpm
.PHONY: test test-rust test-python queue costs test-lowest test-hostile test-mpi test-planted test-rare check-release

check:
	$(MAKE) -j --keep-going --output-sync=target lint-rust lint-python check-rust check-python

# The unit tests, and those that need no pool.
check-rust:
	$(APART) cargo test --locked --workspace --no-fail-fast --lib --bins $(QUICK_RUST_TESTS:%=--test %) $(NEED_ROOT)

check-python: install build-minio
	$(APART) $(BIN)/pytest -q -n $(WORKERS) --queue -m quick

# BESIDE names more targets to make meanwhile. The timed tests come last, with nothing beside them.
test:
	status=0; for suites in "test-python test-lowest test-rust $(BESIDE)" "$(BUILT) test-hostile"; do \
		$(MAKE) $(AT_ONCE) --keep-going --output-sync=target $$suites || status=$$?; \
	done; exit $$status

BUILT := --old-file=install --old-file=build-tools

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

# The S3 server that tests/s3 starts on loopback. Debian has none.
build-minio: target/minio/bin/minio
target/minio/bin/minio:
	@if command -v micromamba >/dev/null; then \
		micromamba create --quiet --yes --prefix $(abspath target/minio) --override-channels \
			--channel conda-forge minio-server=2025.01.20.14.49.07; \
	else echo "The tests of S3 are skipped: install micromamba, which gets them MinIO from conda-forge." >&2; fi

# The C library as `make install-c` builds it, and the hostile user's program.
build-tools: packages
	$(APART) $(TOOLS) crates/saltpan-c/install.sh target/tools/prefix
	$(APART) $(TOOLS) cargo build --quiet --locked --release -p saltpan-hostile

build-rust-tests:
	$(IDLE) cargo test --quiet --locked --workspace --no-run

# Cargo runs one program of tests at a time, and each ends on a few long ones. So the parts run side by side.
test-rust: $(RUST_PARTS:%=test-rust-%)
test-rust-%: packages build-rust-tests
	$(APART) RUST_PART=$* cargo test --quiet --locked --workspace --no-fail-fast \
		--config 'target."cfg(unix)".runner = ["$(abspath .ci/run-rust-test)"]' $(NEED_ROOT)

# Through another make, so that failures show as they come while the other targets' output is held.
test-python: packages install build-last-release build-planted build-guest build-minio build-tools
	$(MAKE) --output-sync=none queue

queue:
	$(APART) $(TOOLS) $(PLANTED) $(BIN)/pytest -n $(WORKERS) --queue --record-costs=out/costs.tsv \
		--durations=10 $(TIMED_TESTS:%=--ignore=%)

# Renews the costs that order the queue, from the last `make test`. Commit the result.
costs: $(VENV)/locked
	cd tests && $(abspath $(BIN))/python -m scheduling.costs ../out/costs.tsv

# With the lowest versions of xarray and the others that pyproject.toml allows.
test-lowest: packages install-lowest
	$(APART) $(VENV)/lowest/bin/pytest -q -n $(FEW_WORKERS) --dist worksteal $(LOWEST_TESTS)

# The known issues that most runs do not show.
test-rare: install
	$(BIN)/pytest -n $(FEW_WORKERS) --rare-bugs

# These time a victim's commits, which other tests on the same disk would delay, so they run alone.
test-hostile: install build-tools
	$(APART) $(TOOLS) $(BIN)/pytest $(TIMED_TESTS)

# mpi4py's own suite on each MPI library, with its buffers in views and in spilled memory.
test-mpi: packages install
	SALTPAN_TEST_ALL_MPI=1 $(BIN)/pytest -n 2 tests/mpi/test_mpi.py

# Shows that the history checker catches bugs that are planted in real nodes. The queue has them too.
test-planted: install build-planted
	$(PLANTED) $(BIN)/pytest -n $(FEW_WORKERS) -k planted tests/faults/test_history.py tests/faults/test_record_archives.py

# Every recorded check, on 16 seeds from SEED on. It needs root. See tests/README.md.
check-release: packages install build-planted build-minio
	$(BIN)/python -m tests.record.release --seed $(SEED)

build-planted:
	$(APART) cargo build --quiet --locked --release -p saltpan-cli --features saltpan-proto/planted --target-dir target/planted

lint: lint-rust lint-python lint-deploy

lint-rust:
	cargo fmt --all --check
	$(IDLE) cargo clippy --quiet --locked --workspace --all-targets -- -D warnings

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
	$(APART) cargo build --quiet --locked --release -p saltpan-cli -p saltpan-bench -p saltpan-preload
	target/release/saltpan demo

# The package and the command, into the virtual environment.
install: build-wheel $(VENV)/locked
	$(BIN)/pip install --quiet --no-deps --force-reinstall out/wheel/*.whl

# Cargo rebuilds only what has changed.
# setuptools would keep files that have been deleted since in its `build` folder.
build-wheel: $(VENV)/build/locked
	@echo "Building saltpan. The first time takes a few minutes."
	rm -rf build out/wheel
	$(APART) $(VENV)/build/bin/pip wheel --quiet --no-build-isolation --no-deps --wheel-dir out/wheel .

# Only setuptools, so that cargo need not wait for all the other packages.
$(VENV)/build/locked: requirements-dev.lock | $(VENV)
	$(PYTHON) -m venv $(VENV)/build
	$(VENV)/build/bin/pip install --quiet --upgrade --constraint $< setuptools
	touch $@

install-lowest: build-wheel $(VENV)/lowest/locked
	$(VENV)/lowest/bin/pip install --quiet --no-deps --force-reinstall out/wheel/*.whl

$(VENV)/lowest/locked: requirements-lowest.lock | $(VENV)
	$(PYTHON) -m venv $(VENV)/lowest
	$(VENV)/lowest/bin/pip install --quiet --requirement $<
	touch $@

# The documentation site, into out/site. A broken link fails it. It asks the command for its help.
docs: install $(VENV)/site/locked
	PATH="$(abspath $(VENV))/site/bin:$(abspath $(BIN)):$$PATH" NO_MKDOCS_2_WARNING=1 mkdocs build

$(VENV)/site/locked: docs/site/requirements.txt | $(VENV)
	$(PYTHON) -m venv $(VENV)/site
	$(VENV)/site/bin/pip install --quiet --requirement $<
	touch $@

# dist/saltpan-*-manylinux_2_28_*.whl, which runs on RHEL 8 and anything newer.
wheel:
	deploy/wheel/build

# dist/saltpan_*.deb and dist/saltpan-*.rpm, from that wheel.
deb-and-rpm: wheel
	.ci/install-packages rpm
	deploy/package/build target/wheel/trial dist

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
