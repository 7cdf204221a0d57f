# Each target works alone on Debian 12: it first installs the packages that are missing.
BUILD_DIRECTORY ?= build
VENV ?= .venv
PYTHON ?= python3
CMAKE_ARGUMENTS ?=
# One job per core, and at most one per GiB of memory.
JOB_COUNT ?= $(shell awk -v cores=$$(nproc) \
  '/^MemTotal/ { gib = int($$2 / 1048576 + 0.5); print (gib < 1 ? 1 : gib < cores ? gib : cores) }' \
  /proc/meminfo)
# Each pytest worker runs a cluster of several processes.
PYTEST_WORKER_COUNT ?= $(shell echo $$(( ($(JOB_COUNT) + 3) / 4 )))

BUILD_PACKAGES := ca-certificates cmake g++ git ninja-build protobuf-compiler python3-dev python3-venv \
  libabsl-dev libbenchmark-dev libboost1.81-dev libcli11-dev libgmock-dev libgtest-dev liblz4-dev \
  libprotobuf-dev librapidcheck-dev libspdlog-dev libssl-dev libtomlplusplus-dev libxxhash-dev \
  libjemalloc-dev libzstd-dev nlohmann-json3-dev
GO_PACKAGES := $(if $(shell command -v go),,golang-go)
HISTORY_PACKAGES := iproute2 nftables $(GO_PACKAGES)
LINT_PACKAGES := clang clang-format clang-tidy $(GO_PACKAGES)

CXX_FILES = $(shell git ls-files '*.cc' '*.h')
GO_MODULES = $(dir $(shell git ls-files '*go.mod'))
SANITIZED_DIRECTORY := $(BUILD_DIRECTORY)-sanitized
CTEST := ctest --parallel $(JOB_COUNT) --output-on-failure --no-tests=error
export PYTHONPATH := $(abspath $(BUILD_DIRECTORY))/python

# $(call install_packages,NAMES) runs apt-get only if one of the packages is missing.
define install_packages
@missing=$$(for package in $(1); do \
  dpkg-query -W -f='$${Status}' $$package 2>/dev/null | grep -q 'ok installed' || echo $$package; \
done); \
if [ -n "$$missing" ]; then \
  echo Installing $$missing; \
  sudo=$$([ "$$(id -u)" = 0 ] || echo sudo); \
  $$sudo apt-get update -qq && \
  $$sudo env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends $$missing; \
fi
endef

# $(call install_requirements,EXTRA) installs what pyproject.toml requires, without building the
# package, so that the C++ code is compiled once.
define install_requirements
@$(VENV)/bin/python -c 'import tomllib; file = tomllib.load(open("pyproject.toml", "rb")); \
print(*file["build-system"]["requires"], *file["project"]["dependencies"], \
*file["project"]["optional-dependencies"].get("$(1)", []), sep="\n")' > $@.txt
$(VENV)/bin/python -m pip install --quiet --disable-pip-version-check --requirement $@.txt
@touch $@
endef

.PHONY: build demo test test-cpp test-python test-sanitized test-packaging lint format \
  test-history history-dependencies dependencies lint-dependencies configure package clean
.NOTPARALLEL:

build: configure
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOB_COUNT)

demo: package
	$(VENV)/bin/nyala demo

test: test-cpp test-python test-history

test-cpp: build
	$(CTEST) --test-dir $(BUILD_DIRECTORY)

test-python: package $(VENV)/requirements-test
	$(VENV)/bin/python -m pytest --numprocesses $(PYTEST_WORKER_COUNT) --dist loadfile

# About a minute of faults on real processes. docs/guarantees.md describes longer runs.
test-history: package history-dependencies $(VENV)/requirements-test
	$(VENV)/bin/python -m pytest tests/history

# The unit and simulation tests under AddressSanitizer and UndefinedBehaviorSanitizer.
test-sanitized: dependencies
	cmake -S . -B $(SANITIZED_DIRECTORY) -G Ninja -DNYALA_SANITIZERS=address,undefined \
	  $(CMAKE_ARGUMENTS)
	cmake --build $(SANITIZED_DIRECTORY) --parallel $(JOB_COUNT)
	$(CTEST) --test-dir $(SANITIZED_DIRECTORY)

# Builds the committed tree again, as a user would, and installs it outside the checkout.
test-packaging: build $(VENV)/requirements-test
	$(VENV)/bin/python -m pytest tests/installation

lint: build lint-dependencies $(VENV)/requirements-test $(VENV)/requirements-lint
	@clang-format --dry-run --Werror $(CXX_FILES)
	$(VENV)/bin/ruff format --check
	$(VENV)/bin/ruff check
	env -u PYTHONPATH $(VENV)/bin/mypy
	$(foreach module,$(GO_MODULES),(cd $(module) && go vet ./...) &&) true
	@grep -o '"file": ".*"' $(BUILD_DIRECTORY)/compile_commands.json | cut -d '"' -f 4 | \
	  grep -F "$$(git ls-files '*.cc')" | sort -u | \
	  xargs -d '\n' -n 1 -P $(JOB_COUNT) clang-tidy --quiet -p $(BUILD_DIRECTORY) \
	  --extra-arg=-fno-caret-diagnostics

format: lint-dependencies $(VENV)/requirements-lint
	@clang-format -i $(CXX_FILES)
	$(VENV)/bin/ruff format
	$(VENV)/bin/ruff check --fix

dependencies:
	$(call install_packages,$(BUILD_PACKAGES))

history-dependencies:
	$(call install_packages,$(HISTORY_PACKAGES))

lint-dependencies:
	$(call install_packages,$(LINT_PACKAGES))

configure: $(VENV)/requirements-build
	cmake -S . -B $(BUILD_DIRECTORY) -G Ninja --log-level=WARNING -DNYALA_BUILD_PYTHON=ON \
	  -DPython_EXECUTABLE="$(abspath $(VENV))/bin/python" $(CMAKE_ARGUMENTS)

# Makes the build tree's package and commands available in the virtual environment.
package: configure
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOB_COUNT) --target python_package
	@echo "$(PYTHONPATH)" > \
	  "$$($(VENV)/bin/python -c 'import site; print(site.getsitepackages()[0])')/nyala_build_tree.pth"
	@ln -sf "$(abspath $(BUILD_DIRECTORY))"/bin/nyala "$(abspath $(BUILD_DIRECTORY))"/bin/nyalad \
	  $(VENV)/bin/

$(VENV)/pyvenv.cfg: | dependencies
	$(PYTHON) -m venv $(VENV)

$(VENV)/requirements-%: pyproject.toml | $(VENV)/pyvenv.cfg
	$(call install_requirements,$*)

clean:
	rm -rf $(BUILD_DIRECTORY) $(SANITIZED_DIRECTORY) $(VENV) dist
