PYTHON ?= $(shell command -v python3.11 || command -v python3)
BIN := .venv/bin
CORES := $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
# Each test worker runs clusters of several processes, so it gets two cores.
WORKERS ?= $(shell n=$$(($(CORES) / 2)); echo $$((n < 2 ? 2 : n > 16 ? 16 : n)))
# Fault trials run on the wall clock, so they run by themselves. Each uses about two cores, and gets four for its bursts.
TRIAL_WORKERS ?= $(shell n=$$(($(CORES) / 4)); echo $$((n < 1 ? 1 : n)))
TRIALS := tests/promises/test_scenarios.py
# Installing compiles the native modules, so it is done again when one changes.
BUILT_FROM := pyproject.toml setup.py $(wildcard src/shoal/native/*.[ch])

.PHONY: demo test lint clean

demo: .venv/.installed
	$(BIN)/shoal demo

test: .venv/.installed-dev
	scripts/get-etcd
ifdef TESTS
	$(BIN)/pytest --numprocesses $(WORKERS) --dist worksteal $(TESTS)
else
	$(BIN)/pytest --numprocesses $(WORKERS) --dist worksteal --ignore $(TRIALS)
	$(BIN)/pytest --numprocesses $(TRIAL_WORKERS) --dist worksteal $(TRIALS)
endif

lint: .venv/.installed-dev
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy

clean:
	rm -rf .venv .tools build dist src/*.egg-info src/shoal/native/*.so .*_cache .hypothesis

$(BIN)/pip:
	$(PYTHON) -m venv .venv

.venv/.installed: $(BUILT_FROM) | $(BIN)/pip
	$(BIN)/pip install --quiet --disable-pip-version-check --editable .
	touch $@

.venv/.installed-dev: $(BUILT_FROM) | $(BIN)/pip
	$(BIN)/pip install --quiet --disable-pip-version-check --editable '.[dev]'
	touch $@ .venv/.installed
