import json

import pytest

from secagg.cli.output import print_json, print_json_array, print_table


@pytest.mark.parametrize("items", [[], [[]], [{"name": "]\n"}, {"values": [1, 2]}]])
def test_json_array_has_the_text_of_print_json(items, capsys):
    print_json_array(iter(items))
    assert capsys.readouterr().out == json.dumps(items, indent=2) + "\n"


@pytest.mark.parametrize("text", ["\x7f", "\x1b[2J", "é\u202e\x9b\U0001f600"])
def test_json_is_printable_ascii(text, capsys):
    print_json({text: [text, float("nan")]})
    assert capsys.readouterr().out == json.dumps({text: [text, None]}, indent=2) + "\n"


def test_table_aligns_wide_and_escaped_characters(capsys):
    print_table(("NAME", "N"), iter([("病院", 1), ("a\x1b", 22)]))
    assert capsys.readouterr().out == "NAME   N\n病院   1\na\\x1b  22\n"
