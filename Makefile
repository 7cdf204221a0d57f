# Each target works alone on Debian 12: it first installs the packages that are missing.
BUILD_DIRECTORY ?= build
VENV ?= .venv
PYTHON ?= python3
CMAKE_ARGUMENTS ?=
# Earlier versions also run their checks on system headers, which takes most of their time.
CLANG_TIDY ?= clang-tidy-22
# The directories whose sources clang-tidy checks.
TIDY_DIRECTORIES ?= .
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
JAVA_PACKAGES := default-jdk-headless maven
PYTHON_TEST_PACKAGES := chromium chromium-driver iproute2 libnss3-tools openssl prometheus spin
HISTORY_PACKAGES := iproute2 nftables $(GO_PACKAGES)
FUZZ_PACKAGES := clang libclang-rt-dev
KNOWN_BUG_PACKAGES := e2fsprogs
LINT_PACKAGES := clang-format $(CLANG_TIDY) $(GO_PACKAGES) $(JAVA_PACKAGES)

CXX_FILES = $(shell git ls-files '*.cc' '*.h')
GO_MODULES = $(dir $(shell git ls-files '*go.mod'))
SANITIZED_DIRECTORY := $(BUILD_DIRECTORY)-sanitized
THREADS_DIRECTORY := $(BUILD_DIRECTORY)-threads
FUZZ_DIRECTORY := $(BUILD_DIRECTORY)-fuzz
FUZZ_SECONDS ?= 20
# The last release, 0.5.0.
PREVIOUS_COMMIT ?= c3bcac13
PREVIOUS_DIRECTORY := $(abspath $(BUILD_DIRECTORY))/release-$(PREVIOUS_COMMIT)
MINIMUM_DIRECTORY := $(abspath $(BUILD_DIRECTORY))/minimum-versions
MINIMUM_VERSION_TESTS ?= tests/cluster/test_security.py $(patsubst %,tests/python/test_%.py, \
  backup bench_result bench_workload error_output exports flight_sql pushdown sql_pushdown \
  write_integrity)
CTEST := ctest --parallel $(JOB_COUNT) --output-on-failure --no-tests=error
JAVA_DIRECTORY := $(abspath $(BUILD_DIRECTORY))/java
MAVEN := mvn --batch-mode --no-transfer-progress --file java --threads $(PYTEST_WORKER_COUNT) \
  -Dnyala.build=$(abspath $(BUILD_DIRECTORY))
MAVEN_LINT := $(MAVEN) --activate-profiles lint -Dwork.directory=$(JAVA_DIRECTORY)-lint/kudu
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
  test-threads test-fuzz test-history history-dependencies dependencies lint-dependencies \
  python-test-dependencies configure package clean java java-library install-java test-java \
  lint-java test-known-bugs test-minimum-versions prepare build-threads test-upgrade test-docs
.NOTPARALLEL:

build: configure
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOB_COUNT)

# Everything that several checks share, so that .ci/run can then run them concurrently.
prepare: python-test-dependencies history-dependencies lint-dependencies build package java-library \
  $(VENV)/requirements-test $(VENV)/requirements-lint
	$(call install_packages,$(FUZZ_PACKAGES) $(KNOWN_BUG_PACKAGES))

demo: package
	$(VENV)/bin/nyala demo

test: test-cpp test-python test-java test-history

test-cpp: build
	$(CTEST) --test-dir $(BUILD_DIRECTORY)

test-python: package python-test-dependencies $(VENV)/requirements-test
	$(VENV)/bin/python -m pytest --numprocesses $(PYTEST_WORKER_COUNT) --dist loadfile

# The tests that run the code blocks of docs/. `test-python` and `test-java` include them.
test-docs: package java-library $(VENV)/requirements-test
	$(VENV)/bin/python -m pytest --numprocesses $(PYTEST_WORKER_COUNT) \
	  tests/python/test_documentation.py tests/python/test_cpp_client.py \
	  tests/python/test_flight_sql.py::test_manual_example \
	  tests/cluster/test_security.py::test_commands_of_the_manual
	$(MAVEN) --fail-at-end '-Dtest=*Test#manualExample*' -Dsurefire.failIfNoSpecifiedTests=false verify

# The tests that use each dependency, with the lowest version of it that pyproject.toml allows.
test-minimum-versions: package $(VENV)/requirements-test $(MINIMUM_DIRECTORY)/requirements.txt
	PYTHONPATH=$(PYTHONPATH):$(MINIMUM_DIRECTORY) $(VENV)/bin/python -c 'import nyala.bench.plot'
	PYTHONPATH=$(PYTHONPATH):$(MINIMUM_DIRECTORY) $(VENV)/bin/python -m pytest \
	  --numprocesses $(PYTEST_WORKER_COUNT) --dist loadfile $(MINIMUM_VERSION_TESTS)

$(MINIMUM_DIRECTORY)/requirements.txt: pyproject.toml | $(VENV)/pyvenv.cfg
	@rm -rf $(@D) && mkdir -p $(@D)
	@$(VENV)/bin/python -c 'import tomllib; file = tomllib.load(open("$<", "rb"))["project"]; \
	  print(*sum(file["optional-dependencies"].values(), file["dependencies"]), sep="\n")' | \
	  sed -n 's/>=/==/p' > $@.tmp
	$(VENV)/bin/python -m pip install --quiet --disable-pip-version-check --no-warn-conflicts \
	  --no-compile --target $(@D) --requirement $@.tmp
	@mv $@.tmp $@

# Runs Flink, Spark, YCSB and the JDBC driver on the jars of `make java`.
test-java: java-library package
	$(MAVEN) --fail-at-end verify

java: java-library
	$(MAVEN) --quiet -Dmaven.test.skip package

install-java: java-library
	$(MAVEN) --quiet -Dmaven.test.skip install

java-library: configure
	$(call install_packages,$(JAVA_PACKAGES))
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOB_COUNT) --target nyala_c
	cmake --install $(BUILD_DIRECTORY) --component java --strip --prefix $(JAVA_DIRECTORY)/native >/dev/null

# Every kind of fault, on real processes. docs/guarantees.md describes longer runs.
test-history: package history-dependencies $(VENV)/requirements-test
	$(VENV)/bin/python -m pytest tests/history

# An expected failure for each known issue. Most scripts wait, but those in stress/ use many cores.
test-known-bugs: export NYALA_BUILD := $(abspath $(BUILD_DIRECTORY))
test-known-bugs: build package history-dependencies $(VENV)/requirements-test
	$(call install_packages,$(KNOWN_BUG_PACKAGES))
	$(VENV)/bin/python -m pytest -rsX --numprocesses $$(( ($(JOB_COUNT) + 1) / 2 )) --dist worksteal \
	  tests/known_bugs -k 'not stress/'
	$(VENV)/bin/python -m pytest -rsX --numprocesses $$(( ($(JOB_COUNT) + 7) / 8 )) --dist worksteal \
	  tests/known_bugs -k stress/

# The unit and simulation tests under AddressSanitizer and UndefinedBehaviorSanitizer.
test-sanitized: dependencies
	cmake -S . -B $(SANITIZED_DIRECTORY) -G Ninja -DNYALA_SANITIZERS=address,undefined \
	  $(CMAKE_ARGUMENTS)
	cmake --build $(SANITIZED_DIRECTORY) --parallel $(JOB_COUNT)
	$(CTEST) --test-dir $(SANITIZED_DIRECTORY)

build-threads: dependencies
	cmake -S . -B $(THREADS_DIRECTORY) -G Ninja -DNYALA_SANITIZERS=thread $(CMAKE_ARGUMENTS)
	cmake --build $(THREADS_DIRECTORY) --parallel $(JOB_COUNT) \
	  --target nyalad nyalad-previous client_test posix_runtime_test storage_test

# The multithreaded unit tests, and the cluster tests' servers, under ThreadSanitizer. The tests
# restart servers that end, so reports go to files, and any file fails the target. The demo offers a
# fixed load, which instrumented servers cannot carry, and 300 of them need too much memory.
# Those servers also start no child to hold their memory.
test-threads: REPORT_DIRECTORY := $(abspath $(THREADS_DIRECTORY))/reports
test-threads: export TSAN_OPTIONS := suppressions=$(abspath tests/thread_sanitizer_suppressions.txt)
test-threads: build-threads package python-test-dependencies $(VENV)/requirements-test
	$(THREADS_DIRECTORY)/bin/client_test --gtest_brief --gtest_filter='PublicApiTest.*'
	$(THREADS_DIRECTORY)/bin/posix_runtime_test --gtest_brief
	$(THREADS_DIRECTORY)/bin/storage_test --gtest_brief --gtest_filter='Concurrency*:Memtable*'
	@rm -rf $(REPORT_DIRECTORY) $(THREADS_DIRECTORY)/package
	@mkdir $(REPORT_DIRECTORY)
	@cp -a $(BUILD_DIRECTORY)/python $(THREADS_DIRECTORY)/package
	@ln -sfn $(abspath $(THREADS_DIRECTORY))/bin $(THREADS_DIRECTORY)/package/nyala/bin
	@ln -sf -t $(THREADS_DIRECTORY)/bin $(addprefix $(abspath $(BUILD_DIRECTORY))/bin/,nyala nyala-bench)
	PYTHONPATH=$(abspath $(THREADS_DIRECTORY))/package \
	  TSAN_OPTIONS=$$TSAN_OPTIONS:log_path=$(REPORT_DIRECTORY)/report \
	  $(VENV)/bin/python -m pytest --numprocesses $(PYTEST_WORKER_COUNT) tests/cluster \
	  --deselect tests/cluster/test_status_pages.py::test_many_servers_are_paged_and_searched \
	  --deselect tests/cluster/test_bench.py::test_demo_prints_working_program; \
	  status=$$?; ! grep -r '' $(REPORT_DIRECTORY) --no-filename && exit $$status

# A rolling upgrade from the last release's nyalad, which is built from the repository's history.
test-upgrade: package $(VENV)/requirements-test
	@mkdir -p $(PREVIOUS_DIRECTORY)
	git archive $(PREVIOUS_COMMIT) | tar --extract --directory $(PREVIOUS_DIRECTORY)
	cmake -S $(PREVIOUS_DIRECTORY) -B $(PREVIOUS_DIRECTORY)/build -G Ninja -DNYALA_BUILD_TESTS=OFF \
	  $(CMAKE_ARGUMENTS)
	cmake --build $(PREVIOUS_DIRECTORY)/build --parallel $(JOB_COUNT) --target nyalad
	NYALA_PREVIOUS_SERVER=$(PREVIOUS_DIRECTORY)/build/bin/nyalad \
	  $(VENV)/bin/python -m pytest tests/cluster/test_upgrades.py

# Runs each fuzzer for FUZZ_SECONDS.
test-fuzz: dependencies
	$(call install_packages,$(FUZZ_PACKAGES))
	cmake -S . -B $(FUZZ_DIRECTORY) -G Ninja -DCMAKE_CXX_COMPILER=clang++ \
	  -DNYALA_SANITIZERS=fuzzer-no-link,address,undefined -DNYALA_FUZZ_SECONDS=$(FUZZ_SECONDS) \
	  $(CMAKE_ARGUMENTS)
	cmake --build $(FUZZ_DIRECTORY) --parallel $(JOB_COUNT) --target fuzzers
	$(CTEST) --test-dir $(FUZZ_DIRECTORY)/tests/fuzz

# Builds the committed tree again, as a user would, and installs it outside the checkout.
test-packaging: build $(VENV)/requirements-test
	$(VENV)/bin/python -m pytest tests/installation

lint: build lint-java $(VENV)/requirements-test $(VENV)/requirements-lint
	@clang-format --dry-run --Werror $(CXX_FILES)
	$(VENV)/bin/ruff format --check
	$(VENV)/bin/ruff check
	env -u PYTHONPATH $(VENV)/bin/mypy
	$(foreach module,$(GO_MODULES),(cd $(module) && go vet ./...) &&) true
	@grep -o '"file": ".*"' $(BUILD_DIRECTORY)/compile_commands.json | cut -d '"' -f 4 | \
	  grep -F "$$(git ls-files $(TIDY_DIRECTORIES) | grep '\.cc$$')" | sort -u | \
	  xargs -d '\n' -n 1 -P $(JOB_COUNT) $(CLANG_TIDY) --quiet -p $(BUILD_DIRECTORY) \
	  --extra-arg=-fno-caret-diagnostics

lint-java: lint-dependencies
	$(MAVEN_LINT) spotless:check test-compile checkstyle:check

format: lint-dependencies $(VENV)/requirements-lint
	@clang-format -i $(CXX_FILES)
	$(VENV)/bin/ruff format
	$(VENV)/bin/ruff check --fix
	$(MAVEN_LINT) spotless:apply

dependencies:
	$(call install_packages,$(BUILD_PACKAGES))

python-test-dependencies:
	$(call install_packages,$(PYTHON_TEST_PACKAGES))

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
	rm -rf $(BUILD_DIRECTORY) $(SANITIZED_DIRECTORY) $(THREADS_DIRECTORY) $(FUZZ_DIRECTORY) \
	  $(VENV) dist
