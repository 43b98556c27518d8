PYTHON ?= python3
BIN := .venv/bin
# Each test process runs a whole cluster, which needs up to two cores.
TEST_PROCESSES ?= $(shell echo $$(( ($$(nproc) * 6 + 4) / 8 )))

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

# In collection order, the long test files run first and the short unit tests last.
test: install-dev
	$(BIN)/pytest -n $(TEST_PROCESSES) --dist loadfile --no-loadscope-reorder

lint: install-dev
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

pin: | $(BIN)/uv
	$(BIN)/uv pip compile --quiet --universal --python-version 3.11 --no-header --no-annotate --extra dev pyproject.toml -o requirements.txt
