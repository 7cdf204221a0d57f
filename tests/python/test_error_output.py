"""The error messages of the `nyala` command, which may quote stored text."""

from support.tables import SIMPLE_SCHEMA


def test_error_escapes_the_control_characters_of_a_stored_value(client, table_name, run_nyala):
    table = client.create_table(table_name, SIMPLE_SCHEMA, ["id"])
    table.insert([{"id": 1, "name": "a\x1b[2J\x9bb"}])
    result = run_nyala("sql", f'SELECT name::INTEGER FROM "{table_name}"', exit_code=1)
    assert r"a\x1b[2J\x9bb" in result.stderr
