"""The package's modules form layers, also through deferred imports and those for annotations."""

import ast
import graphlib
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).parents[2] / "python"


def test_imports_have_no_cycle():
    paths_by_module = {}
    for path in SOURCE_DIRECTORY.glob("nyala/**/*.py"):
        parts = path.relative_to(SOURCE_DIRECTORY).with_suffix("").parts
        paths_by_module[".".join(parts).removesuffix(".__init__")] = path
    modules = {*paths_by_module, "nyala._native"}
    graph = graphlib.TopologicalSorter()
    for module, path in paths_by_module.items():
        for node in ast.walk(ast.parse(path.read_text())):
            for alias in node.names if isinstance(node, ast.ImportFrom) else ():
                submodule = f"{node.module}.{alias.name}"
                graph.add(module, submodule if submodule in modules else node.module)
    assert "nyala.table" in list(graph.static_order())
