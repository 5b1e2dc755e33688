import contextlib
import csv
import io
import re

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from secagg.administration.roster import RosterRow, normalize_rows, parse_roster, read_roster
from secagg.errors import ConfigurationError

HEADER = "site_id,organization\n"
NOTE_HEADER = "site_id,organization,note\n"
EXPORTS = {
    "address_with_line_breaks": NOTE_HEADER + '007,Müller,"1 Main St\nNew York, NY"\nb,Café,3"\n',
    "one_word_city": NOTE_HEADER + '007,Müller,"12 Main St\nSpringfield, IL"\nb,Café,x\n',
    "plain": HEADER + "007,Müller\nb,Café\n",
    "byte_order_mark_and_crlf": "\ufeffsite_id,organization\r\n007,Müller\r\nb,Café\r\n",
    "carriage_returns": "site_id,organization\r007,Müller\rb,Café",
    "semicolons": "sep=;\nsite_id;organization\n007;Müller\nb;Café\n",
    "tabs": "site_id\torganization\n007\tMüller\nb\tCafé\n",
    "header_spelling": '" Site ID ", ORGANISATION\n 007 , "Müller"\nb,Café\xa0\n',
    "title_row": 'Roster, 3" binder;;\n\nSite-ID;Organization;\n;;\n007;Müller;\n\nb;Café;\n',
    "other_columns": 'notes,organization,site_id\n"a,\nb",Müller,007\n,Café,b\n',
    "decomposed_accents": HEADER + "007,Mu\u0308ller\nb\u200b,Cafe\u0301\n",
    "wrapped_header": 'Region,"Store\nnumber",Site ID,Organization,Notes\n'
    "North,101,007,Müller,\nSouth,102,b,Café,\n",
    "repeated_header": HEADER + "007,Müller\n" + HEADER + "b,Café\n",
}


@pytest.mark.parametrize("text", EXPORTS.values(), ids=EXPORTS)
def test_spreadsheet_export_is_read(tmp_path, text):
    path = tmp_path / "roster.csv"
    path.write_bytes(text.encode())
    assert read_roster(path) == [RosterRow("007", "Müller"), RosterRow("b", "Café")]


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ("Title\n" + HEADER + "a,X\n\nA,Y\n", "row 5: site_id='A' is a duplicate of row 3"),
        (HEADER + "../a,X\n", "row 2: site_id='../a' is invalid"),
        (HEADER + ",X\n", "row 2: site_id='' is invalid"),
        (HEADER + "a\n", "row 2: organization='' of a is invalid"),
        (HEADER + "a,\x1b[31mX\n", "row 2: organization='\\x1b[31mX' of a is invalid"),
        (HEADER + "a,Smith, Jones\n", "row 2 has more cells than the header"),
        (HEADER + 'a,"X\nb,Y\n', "row 2 has an unclosed quotation mark"),
        (NOTE_HEADER + 'a,X,"5 inch\nb,Y,\nc,Z,\n', "row 2 has an unclosed quotation mark"),
        (NOTE_HEADER + 'a,X,"old\nb,Y,\nc,Z,"new"\n', "row 2 has an unclosed quotation mark"),
        (NOTE_HEADER + 'a,X,"\nb,Y,"\nc,Z,\n', "a cell of row 2 contains the line 'b,Y,\"'"),
        ('site_id,organization,"note\na,X,\n', "row 1 has an unclosed quotation mark"),
        ('site_id,notes,organization\na,",X\nb,",Y\n', "a cell of row 2 contains the line"),
        ('notes,site_id,organization\n",a,X\n",b,Y\n', "a cell of row 2 contains the line"),
        ('"Title\n' + HEADER + "a,X\n", "or a quotation mark before them is unclosed"),
        ('"Title\n' + HEADER + "a,X\n" * 40_000, "a quotation mark before them is unclosed"),
        ('"Two\nlines"\n' + HEADER + "../a,X\n", "row 3: site_id='../a' is invalid"),
        ("site_id,name\na,X\n", "no header row"),
        ("site_id,organization,organisation\na,X,Y\n", "no header row"),
    ],
    ids=lambda text: text[:80],
)
def test_invalid_roster_is_refused(text, expected_message):
    with pytest.raises(ConfigurationError, match=re.escape(expected_message)):
        parse_roster(text)


def test_other_encoding_is_refused_with_remedy(tmp_path):
    path = tmp_path / "roster.csv"
    path.write_bytes(EXPORTS["plain"].encode("cp1252"))
    with pytest.raises(ConfigurationError, match=r"line 2 is not UTF-8 .*CSV UTF-8"):
        read_roster(path)


def test_spellings_of_one_organization_count_once():
    spellings = ["Groß Café", "GROSS  CAFÉ", "grosscafe\u0301", "\uff27roß\xa0Caf\u200bé"]
    rows = [RosterRow(f"s{index}", name) for index, name in enumerate(spellings)]
    assert {row.organization for row in normalize_rows(rows)} == {"Groß Café"}
    assert {row.organization for row in normalize_rows(rows, ["Gross Café"])} == {"Gross Café"}


@settings(derandomize=True, max_examples=200, deadline=None)
@given(st.text("Ab,;|\"'é", min_size=1), st.sampled_from(",;\t|"))
def test_written_roster_is_read_back(organization, delimiter):
    file = io.StringIO()
    csv.writer(file, delimiter=delimiter).writerows(
        [("site_id", "organization"), ("a", organization)]
    )
    assert parse_roster(file.getvalue()) == [RosterRow("a", organization)]


@settings(derandomize=True, max_examples=200, deadline=None)
@given(
    st.permutations(["Site\nID", "Organization", "Store\nnumber", "City, state", "Notes"]),
    st.sampled_from(",;\t|"),
)
def test_quoted_header_cells_do_not_shift_columns(header, delimiter):
    file = io.StringIO()
    writer = csv.DictWriter(file, header, delimiter=delimiter)
    writer.writeheader()
    writer.writerow({"Site\nID": "a", "Organization": "X", "Store\nnumber": "101"})
    assert parse_roster(file.getvalue()) == [RosterRow("a", "X")]


@settings(derandomize=True, max_examples=200, deadline=None)
@given(st.text('ab,;"\n\r\0 /'))
def test_arbitrary_text_gives_safe_rows_or_configuration_error(text):
    with contextlib.suppress(ConfigurationError):
        assert all(
            row.site_id.isalnum() and row.organization for row in parse_roster(HEADER + text)
        )


@pytest.mark.parametrize(
    "line",
    ["c,#N/A", "c,#NV", "c,#¡REF!", "c,#REF!", "c,#NAME?", "c,#DIV/0!", "c,〃", "c,-", "Total,2"],
)
def test_placeholder_is_refused_with_its_row(tmp_path, line):
    (path := tmp_path / "roster.csv").write_text(f"{HEADER}a,#1 Foods\ntotal-1,7\n{line}\n")

    with pytest.raises(ConfigurationError, match=r"row 4: .*(placeholder|totals)"):
        read_roster(path)
