"""The examples of the C++ and C manuals build against the installed client, and run as written."""

import shutil
import subprocess

import pytest

from nyala.executables import find_executable
from support.examples import read_examples
from support.tables import SIMPLE_SCHEMA


def run_command(*arguments):
    return subprocess.check_output(list(map(str, arguments)), text=True)


@pytest.fixture(scope="module")
def prefix(tmp_path_factory):
    prefix = tmp_path_factory.mktemp("prefix")
    run_command("cmake", "--install", find_executable("nyalad").parents[1], "--prefix", prefix)
    run_command(prefix / "bin" / "nyalad", "--help")
    yield prefix
    shutil.rmtree(prefix)


def test_example_builds_with_find_package_and_runs(prefix, tmp_path, shared_cluster):
    build_directory = tmp_path / "build"
    (tmp_path / "CMakeLists.txt").write_text(read_examples("cpp-client.md", "cmake"))
    (tmp_path / "example.cc").write_text(read_examples("cpp-client.md", "cpp"))
    prefix_path = f"-DCMAKE_PREFIX_PATH={prefix}"
    run_command("cmake", "-S", tmp_path, "-B", build_directory, "-G", "Ninja", prefix_path)
    run_command("cmake", "--build", build_directory)

    output = run_command(build_directory / "example", shared_cluster.masters)
    assert output == read_examples("cpp-client.md", "text")


def build_c_example(page, prefix, directory):
    source, program = directory / "example.c", directory / "example"
    source.write_text(read_examples(page, "c"))
    options = ["-std=c11", "-pedantic", "-Wall", "-Werror", "-fsanitize=leak"]
    paths = [f"-I{prefix}/include", f"-L{prefix}/lib", f"-Wl,-rpath,{prefix}/lib"]
    run_command("cc", source, "-o", program, *options, *paths, "-lnyala_c")
    return program


def test_c_example_runs_without_leaks(prefix, tmp_path, shared_cluster, client, table_name):
    table = client.create_table(table_name, SIMPLE_SCHEMA, ["id"])
    program = build_c_example("c-interface.md", prefix, tmp_path)
    assert run_command(program, shared_cluster.masters, table_name) == "7\n"
    assert table.get({"id": 7})["name"] == "Durban"


def test_c_change_stream_runs_without_leaks(prefix, tmp_path, shared_cluster, client, table_name):
    table = client.create_table(table_name, SIMPLE_SCHEMA, ["id"])
    start = table.insert([{"id": 1}]).timestamp
    insert_timestamp = table.insert([{"id": 7}]).timestamp
    end = table.delete([{"id": 7}]).timestamp
    program = build_c_example("change-streams.md", prefix, tmp_path)
    output = run_command(program, shared_cluster.masters, table_name, start, end)
    assert output == f"7 {insert_timestamp}\n7 {end}\n"
