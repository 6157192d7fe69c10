PYTHON ?= python3
VENV ?= .venv
BIN := $(VENV)/bin
LOWEST := $(VENV)/lowest
CORES_PER_WORKER = 1
MOST_WORKERS = 16
WORKERS ?= $(shell $(PYTHON) -c "import os; print(min($(MOST_WORKERS), len(os.sched_getaffinity(0)) // $(CORES_PER_WORKER)))")
PYTEST = pytest -q -n $(WORKERS) --dist worksteal $(ARGS)

# The tests run side by side, so numpy's own threads would only take their cores.
test test-lowest test-all: export OPENBLAS_NUM_THREADS = 1

.PHONY: demo test test-lowest test-all lint lint-rules lint-format lint-types lint-imports clean

demo: $(VENV)/installed
	$(BIN)/wattlease demo

test: $(VENV)/installed-test
	$(BIN)/$(PYTEST) -m "not full and not slow"

test-lowest: $(LOWEST)/installed
	$(LOWEST)/bin/$(PYTEST) -m "not full"

# The full tests start whole clusters.
test-all: CORES_PER_WORKER = 2
test-all: MOST_WORKERS = 12
test-all: $(VENV)/installed-all .venv/kubernetes/installed
	$(BIN)/$(PYTEST) -m "$(ONLY)"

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

$(VENV)/installed: pyproject.toml | $(BIN)/pip
	$(BIN)/pip install -q --disable-pip-version-check -e .
	touch $@

$(VENV)/installed-test: pyproject.toml | $(BIN)/pip
	$(BIN)/pip install -q --disable-pip-version-check -e ".[test]"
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

$(VENV)/installed-all: pyproject.toml | $(BIN)/pip
	$(BIN)/pip install -q --disable-pip-version-check -e ".[test,test-all]" torch==2.13.0
	touch $@
