PYTHON ?= python3
VENV ?= .venv
BIN := $(VENV)/bin
LOWEST := $(VENV)/lowest
CORES_PER_WORKER = 1
MOST_WORKERS = 16
WORKERS ?= $(shell $(PYTHON) -c "import os; print(min($(MOST_WORKERS), len(os.sched_getaffinity(0)) // $(CORES_PER_WORKER)))")
PYTEST = pytest -q -n $(WORKERS) --dist worksteal $(ARGS)
NATIVE = native/pyproject.toml native/setup.py native/wattlease_native.c
# It is built in a copy, since several environments may be installed at once. The lowest versions'
# environment goes without it, so that the tests run on both back ends.
TRY_NATIVE = rm -rf $(VENV)/native && mkdir $(VENV)/native && cp $(NATIVE) $(VENV)/native \
	&& $(BIN)/pip install -q --disable-pip-version-check $(abspath $(VENV))/native >$(VENV)/native.log 2>&1 \
	&& $(BIN)/python -c "import sys, wattlease.transport.sealing as it; sys.exit(it.WHY_NOT_NATIVE)" 2>>$(VENV)/native.log \
	|| $(if $(NATIVE_REQUIRED),{ cat $(VENV)/native.log; false; },echo "Going on without the optional native module. $(VENV)/native.log says why.")

# The tests run side by side, so numpy's own threads would only take their cores.
test test-lowest test-all test-kubernetes: export OPENBLAS_NUM_THREADS = 1

.PHONY: demo test test-lowest test-all test-kubernetes durations fuzz-native lint lint-rules lint-format lint-types lint-imports clean

demo: $(VENV)/installed
	$(BIN)/wattlease demo

test: $(VENV)/installed-test
	$(BIN)/$(PYTEST) -m "not full and not slow"

test-lowest: $(LOWEST)/installed
	$(LOWEST)/bin/$(PYTEST) -m "not full"

# The full tests start whole clusters.
test-all: CORES_PER_WORKER = 2
test-all: MOST_WORKERS = 12
test-all: $(VENV)/installed-all
	$(BIN)/$(PYTEST) -m "$(ONLY)"

test-kubernetes: $(VENV)/installed-all .venv/kubernetes/installed
	$(BIN)/pytest -qs tests/adapters/kubernetes/test_control_plane.py tests/adapters/kubernetes/real_clusters.py $(ARGS)

# Keeps what the last `.ci/run` measured.
durations:
	cp out/ci/durations.json tests/durations.json

fuzz-native: $(VENV)/installed-test
	mkdir -p out/fuzz
	$(CC) -O1 -g -Wall -Wextra -fsanitize=address,undefined -fno-sanitize-recover=all -shared -fPIC \
		-I$$($(BIN)/python -c "import sysconfig; print(sysconfig.get_path('include'))") \
		native/wattlease_native.c -lgcrypt -o out/fuzz/wattlease_native.so
	LD_PRELOAD=$$($(CC) -print-file-name=libasan.so) ASAN_OPTIONS=detect_leaks=0 PYTHONMALLOC=malloc \
		PYTHONPATH=out/fuzz FUZZ_MUTATIONS=1000000 $(BIN)/pytest -qs tests/transport/test_sealing.py

lint: lint-rules lint-format lint-types lint-imports

lint-rules: $(VENV)/installed-lint
	$(BIN)/ruff check .

lint-format: $(VENV)/installed-lint
	$(BIN)/ruff format --check .

lint-types: $(VENV)/installed-lint
	$(BIN)/mypy

lint-imports: $(VENV)/installed-lint
	$(BIN)/lint-imports

clean:
	rm -rf $(VENV) out

$(BIN)/pip:
	@$(PYTHON) -c "import sys; sys.exit(sys.version_info < (3, 11) and 'wattlease needs Python 3.11 or newer: run make PYTHON=python3.11')"
	$(PYTHON) -m venv $(VENV)

$(VENV)/installed: pyproject.toml $(NATIVE) | $(BIN)/pip
	$(BIN)/pip install -q --disable-pip-version-check -e .
	@$(TRY_NATIVE)
	touch $@

$(VENV)/installed-test: pyproject.toml $(NATIVE) | $(BIN)/pip
	$(BIN)/pip install -q --disable-pip-version-check -e ".[test]"
	@$(TRY_NATIVE)
	touch $@

$(LOWEST)/installed: pyproject.toml
	$(PYTHON) -m venv --clear $(LOWEST)
	grep -oE '[A-Za-z0-9._-]+>=[0-9.]+' pyproject.toml | sed 's/>=/==/' >$(LOWEST)/bounds.txt
	$(LOWEST)/bin/pip install -q --disable-pip-version-check -c $(LOWEST)/bounds.txt -e ".[test,bench]"
	touch $@

# Unpacked and not installed, so that no containerd starts on this machine.
.venv/kubernetes/installed:
	rm -rf $(@D)
	micromamba create -y -q -p $(abspath $(@D)) -c conda-forge etcd kubernetes-server=1.34 kubernetes-node=1.34 kubernetes-client=1.34
	cd $(@D) && apt-get download -qq containerd runc containernetworking-plugins busybox-static
	cd $(@D) && for package in *.deb; do dpkg -x $$package debian && rm $$package || exit 1; done
	touch $@

$(VENV)/installed-lint: pyproject.toml | $(BIN)/pip
	$(BIN)/pip install -q --disable-pip-version-check -e ".[test,lint]"
	touch $@

$(VENV)/installed-all: pyproject.toml $(NATIVE) | $(BIN)/pip
	$(BIN)/pip install -q --disable-pip-version-check -e ".[test,test-all]" torch==2.13.0
	@$(TRY_NATIVE)
	touch $@
