PYTHON ?= python3
BIN := .venv/bin
# Each test process runs a whole cluster, which needs up to two cores.
TEST_PROCESSES ?= $(shell echo $$(( ($$(nproc) * 6 + 4) / 8 )))
# Tests that depend on timing run afterwards, with four cores each.
TIMING_TEST_PROCESSES ?= $(shell echo $$(( ($$(nproc) + 3) / 4 )))
PYTEST := $(BIN)/pytest --dist loadgroup --no-loadscope-reorder

.PHONY: install install-dev demo test lint pin

# An editable install has no bytecode; where Python may not write it, every process would compile the package again.
install: .venv/installed
	@$(BIN)/python -m compileall -q src benchmarks

$(BIN)/uv:
	$(PYTHON) -m venv .venv
	$(BIN)/python -m pip install --quiet uv

.venv/installed: pyproject.toml requirements.txt | $(BIN)/uv
	$(BIN)/uv pip install --quiet --python $(BIN)/python --compile-bytecode -c requirements.txt -e .
	touch $@

install-dev: install .venv/installed-dev

.venv/installed-dev: .venv/installed
	$(BIN)/uv pip install --quiet --python $(BIN)/python -c requirements.txt -e ".[dev]"
	touch $@

demo: install
	$(BIN)/costage demo

test: install-dev
	$(PYTEST) -n $(TEST_PROCESSES) -m 'not long and not timing'
	$(PYTEST) -n $(TIMING_TEST_PROCESSES) -m 'not long and timing'

lint: install-dev
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

pin: | $(BIN)/uv
	$(BIN)/uv pip compile --quiet --universal --python-version 3.11 --no-header --no-annotate --extra dev pyproject.toml -o requirements.txt
