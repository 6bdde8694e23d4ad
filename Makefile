PYTHON ?= $(shell command -v python3.11 || command -v python3)
BIN := .venv/bin
CORES := $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
# Each test worker runs clusters of several processes.
WORKERS ?= $(shell n=$$(($(CORES) * 5 / 8)); echo $$((n < 2 ? 2 : n > 20 ? 20 : n)))
# A fault trial also waits until there are cores for its cluster; see tests/promises/cores.py.
TRIAL_WORKERS ?= $(shell n=$$(($(CORES) * 3 / 8)); echo $$((n < 1 ? 1 : n)))
TRIALS := tests/promises/test_scenarios.py
# These only compute, so each has one core.
COMPUTING := $(addprefix tests/,detector identity/test_drawn_networks.py simulation)
QUICK := $(addprefix tests/,arrays collectives feeds records runtime traffic tucker windows test_api.py test_layers.py)
PYTEST := $(BIN)/pytest --dist worksteal
# The tests start thousands of processes, and each would compile the source again.
unexport PYTHONDONTWRITEBYTECODE
# Installing compiles the native modules, so it is done again when one changes.
BUILT_FROM := pyproject.toml setup.py $(wildcard src/shoal/native/*.[ch])

.PHONY: demo test trials computing-tests other-tests quick other-trials etcd lint clean

demo: .venv/.installed
	$(BIN)/shoal demo

test: .venv/.installed-dev etcd
ifdef TESTS
	$(PYTEST) --numprocesses $(WORKERS) $(TESTS)
else
	$(MAKE) --no-print-directory --keep-going --jobs=1 trials computing-tests other-tests
endif

trials: .venv/.installed-dev etcd
	$(BIN)/pytest --dist load --maxschedchunk 1 --numprocesses $(TRIAL_WORKERS) --costs=.costs/trials.tsv $(TRIALS)

computing-tests: .venv/.installed-dev
	$(PYTEST) --numprocesses $(CORES) --costs=.costs/computing-tests.tsv $(COMPUTING)

other-tests: .venv/.installed-dev etcd
	$(PYTEST) --numprocesses $(WORKERS) --costs=.costs/other-tests.tsv $(addprefix --ignore=,$(TRIALS) $(COMPUTING))

quick: lint etcd
	$(PYTEST) --numprocesses $(WORKERS) $(QUICK)

other-trials: .venv/.installed-dev etcd
	$(BIN)/python -m tests.promises.soak --untested --seeds 1 --jobs $$(($(CORES) < 4 ? 1 : $(CORES) / 4))

etcd:
	scripts/get-etcd

lint: .venv/.installed-dev
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy

clean:
	rm -rf .venv .tools .costs build dist src/*.egg-info src/shoal/native/*.so .*_cache .hypothesis

$(BIN)/pip:
	$(PYTHON) -m venv .venv

.venv/.installed: $(BUILT_FROM) | $(BIN)/pip
	$(BIN)/pip install --quiet --disable-pip-version-check --editable .
	touch $@

.venv/.installed-dev: $(BUILT_FROM) | $(BIN)/pip
	$(BIN)/pip install --quiet --disable-pip-version-check --editable '.[dev]'
	touch $@ .venv/.installed
