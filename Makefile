PYTHON ?= $(shell command -v python3.11 || command -v python3)
BIN := .venv/bin
# Each test worker runs clusters of several processes, so it gets two cores.
WORKERS ?= $(shell n=$$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN); n=$$((n / 2)); echo $$((n < 2 ? 2 : n > 8 ? 8 : n)))

.PHONY: demo test lint clean

demo: .venv/.installed
	$(BIN)/shoal demo

test: .venv/.installed-dev
	scripts/get-etcd
	$(BIN)/pytest --numprocesses $(WORKERS) --dist worksteal $(TESTS)

lint: .venv/.installed-dev
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy

clean:
	rm -rf .venv .tools dist .*_cache .hypothesis

$(BIN)/pip:
	$(PYTHON) -m venv .venv

.venv/.installed: pyproject.toml | $(BIN)/pip
	$(BIN)/pip install --quiet --disable-pip-version-check --editable .
	touch $@

.venv/.installed-dev: pyproject.toml | $(BIN)/pip
	$(BIN)/pip install --quiet --disable-pip-version-check --editable '.[dev]'
	touch $@ .venv/.installed
