"""The example of the C++ manual builds against the installed client, and runs as it is written."""

import re
import subprocess
from pathlib import Path

from nyala.executables import find_executable

MANUAL = Path(__file__).parents[2] / "docs" / "cpp-client.md"


def read_code_block(language):
    [block] = re.findall(rf"^```{language}\n(.*?)^```$", MANUAL.read_text(), re.DOTALL | re.M)
    return block


def run_command(*arguments):
    return subprocess.check_output(list(map(str, arguments)), text=True)


def test_example_builds_with_find_package_and_runs(tmp_path, shared_cluster):
    prefix, build_directory = tmp_path / "prefix", tmp_path / "build"
    (tmp_path / "CMakeLists.txt").write_text(read_code_block("cmake"))
    (tmp_path / "example.cc").write_text(read_code_block("cpp"))

    run_command("cmake", "--install", find_executable("nyalad").parents[1], "--prefix", prefix)
    run_command(prefix / "bin" / "nyalad", "--help")
    prefix_path = f"-DCMAKE_PREFIX_PATH={prefix}"
    run_command("cmake", "-S", tmp_path, "-B", build_directory, "-G", "Ninja", prefix_path)
    run_command("cmake", "--build", build_directory)

    output = run_command(build_directory / "example", shared_cluster.masters)
    assert output == read_code_block("text")
