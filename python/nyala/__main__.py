"""Runs the `nyala` command as `python -m nyala`."""

from nyala.cli import main

main(prog_name="nyala")
