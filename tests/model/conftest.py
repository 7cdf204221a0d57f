import re
import subprocess
from pathlib import Path

import pytest


@pytest.fixture
def search_model(tmp_path):
    def search(file_name, macros):
        """Returns the text of the violated assertion, or None after a complete search."""
        definitions = [f"-D{name}={value}" for name, value in macros.items()]
        for command in (
            ["spin", *definitions, "-a", Path(__file__).with_name(file_name)],
            ["cc", "-O1", "-w", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c"],
            ["./pan", "-w22"],
        ):
            output = subprocess.check_output(command, cwd=tmp_path, text=True)
        if violation := re.search(r"pan:1: (.*)", output):
            return violation[1]
        assert "errors: 0" in output and "too small" not in output and "not completed" not in output
        print(re.search(r"\d+ states, stored", output)[0])
        return None

    return search
