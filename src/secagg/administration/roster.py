"""Roster rows, and the CSV file in which a spreadsheet exports them."""

import contextlib
import csv
import io
import re
import unicodedata
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from secagg.configuration import NAME_PATTERN, read_text_file
from secagg.errors import ConfigurationError

MAX_ORGANIZATION_LENGTH = 200
MAX_REPORTED_ERROR_COUNT = 20
DELIMITERS = ",;\t|"

_COLUMN_BY_HEADER = {"siteid": 0, "organization": 1, "organisation": 1}

_CELL_ERROR_PATTERN = re.compile(r"#[^\s\da-z][^\sa-z]*|N/A|Err:[0-9]{3}")
"""Each language has its own words, such as #N/A, #NV and #¡REF!."""


@dataclass(frozen=True)
class RosterRow:
    site_id: str
    organization: str
    row_number: int | None = field(default=None, compare=False)
    """The row in the spreadsheet, for error messages."""


@dataclass(frozen=True)
class _Header:
    cells: list[str]
    delimiter: str
    line_index: int
    row_number: int


def create_numbered_rows(site_count: int) -> list[RosterRow]:
    """Return sites that are each their own organization. The IDs sort in numeric order."""
    site_ids = (f"site-{number:0{len(str(site_count))}}" for number in range(1, site_count + 1))
    return [RosterRow(site_id, site_id) for site_id in site_ids]


def _normalize_text(text: str) -> str:
    """Remove invisible format characters, collapse white space and compose accents."""
    if not text.isascii():
        visible = "".join(
            character for character in text if unicodedata.category(character) != "Cf"
        )
        text = unicodedata.normalize("NFC", visible)
    return " ".join(text.split())


def fold_organization(name: str) -> str:
    folded = unicodedata.normalize("NFKC", unicodedata.normalize("NFKC", name).casefold())
    return "".join(folded.replace("\N{RIGHT SINGLE QUOTATION MARK}", "'").split())


def _describe_invalid_site_id(site_id: str) -> str:
    return (
        f"site_id={site_id!r} is invalid: expected 1 to 64 ASCII letters, digits, '.', '_' or '-', "
        "starting with a letter or digit"
    )


def validate_site_id(site_id: str) -> None:
    if not NAME_PATTERN.fullmatch(site_id):
        raise ConfigurationError(_describe_invalid_site_id(site_id))


def normalize_rows(
    rows: Sequence[RosterRow], known_organizations: Iterable[str] = ()
) -> list[RosterRow]:
    """Validate `rows` and give each organization one spelling: the known one, or the first.

    Privacy limits count organizations, so two spellings of one name must not count twice.
    """
    spellings = {fold_organization(name): name for name in set(known_organizations)}
    row_number_by_site_id: dict[str, int] = {}
    normalized_rows, errors = [], []
    for index, row in enumerate(rows):
        row_number = row.row_number or index + 1
        organization = _normalize_text(row.organization)
        first_row_number = row_number_by_site_id.setdefault(row.site_id.lower(), row_number)
        if not NAME_PATTERN.fullmatch(row.site_id):
            errors.append(f"row {row_number}: {_describe_invalid_site_id(row.site_id)}")
        elif first_row_number != row_number:
            errors.append(
                f"row {row_number}: site_id={row.site_id!r} is a duplicate of row "
                f"{first_row_number} (case is ignored)"
            )
        elif not (0 < len(organization) <= MAX_ORGANIZATION_LENGTH and organization.isprintable()):
            errors.append(
                f"row {row_number}: organization={organization!r} of {row.site_id} is invalid: "
                f"expected 1 to {MAX_ORGANIZATION_LENGTH} printable characters"
            )
        spelling = spellings.setdefault(fold_organization(organization), organization)
        normalized_rows.append(RosterRow(row.site_id, spelling, row.row_number))
    if errors:
        header = f"the roster has {len(errors)} invalid row(s):"
        raise ConfigurationError("\n  ".join([header, *errors[:MAX_REPORTED_ERROR_COUNT]]))
    return normalized_rows


def read_roster(path: Path) -> list[RosterRow]:
    try:
        text = read_text_file(path, "CSV UTF-8")
    except OSError as error:
        raise ConfigurationError(f"cannot read roster {path}: {error.strerror}") from None
    try:
        for row in (rows := parse_roster(text)):
            if placeholder := _describe_placeholder(row):
                raise ConfigurationError(f"row {row.row_number}: {placeholder}")
        return rows
    except ConfigurationError as error:
        raise ConfigurationError(f"{path}: {error}") from None


def _describe_placeholder(row: RosterRow) -> str | None:
    """A spreadsheet exports these in place of a value, and each would count as an organization."""
    name = _normalize_text(row.organization)
    if row.site_id.lower() in ("total", "totals", "sum", "subtotal") and name.isdecimal():
        return f"site_id={row.site_id!r} looks like a row of totals; delete it"
    if name and (_CELL_ERROR_PATTERN.fullmatch(name) or not any(map(str.isalnum, name))):
        return f"organization={name!r} of {row.site_id} is a placeholder; write out the name"
    return None


def parse_roster(text: str) -> list[RosterRow]:
    """Parse CSV text. Rows above the header, empty rows and other columns are ignored."""
    lines = io.StringIO(text, newline=None).readlines()
    headers = [header for delimiter in DELIMITERS if (header := _find_header(lines, delimiter))]
    if not headers:
        raise ConfigurationError(
            "no header row has exactly one column site_id and one column organization, "
            "or a quotation mark before them is unclosed"
        )
    return normalize_rows(_parse_rows(lines, min(headers, key=lambda header: header.line_index)))


def _find_header(lines: list[str], delimiter: str) -> _Header | None:
    """Search records, because a quoted cell can span lines."""
    reader, line_index = csv.reader(lines, delimiter=delimiter, skipinitialspace=True), 0
    with contextlib.suppress(csv.Error):  # An unclosed cell can exceed the field size limit.
        for row_number, cells in enumerate(reader, start=1):
            if sorted(_find_columns(cells).values()) == [0, 1]:
                return _Header(cells, delimiter, line_index, row_number)
            line_index = reader.line_num
    return None


def _find_columns(cells: Sequence[str]) -> dict[int, int]:
    """Map the index of each known header cell to 0 (site ID) or 1 (organization)."""
    headers = (re.sub(r"[\W_]", "", cell.lower()) for cell in cells)
    return {
        index: _COLUMN_BY_HEADER[header]
        for index, header in enumerate(headers)
        if header in _COLUMN_BY_HEADER
    }


def _read_records(lines: list[str], header: _Header) -> Iterator[list[str]]:
    """Refuse an unclosed quotation mark in any column, which would swallow the following rows."""
    lines, delimiter = lines[header.line_index :], header.delimiter
    reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True)
    columns, line_index = _find_columns(header.cells), 0
    for row_number, cells in enumerate(reader, start=header.row_number):
        record_lines, line_index = lines[line_index : reader.line_num], reader.line_num
        if any("\n" in cell for cell in cells) and (
            any("\n" in cell and delimiter in cell for cell in _select_cells(cells, columns))
            or not _has_closed_cells(record_lines, delimiter)
        ):
            raise csv.Error(f"row {row_number} has an unclosed quotation mark")
        for line in record_lines[1:]:
            if _is_ambiguous_line(line, header.cells, delimiter):
                raise csv.Error(
                    f"a cell of row {row_number} contains the line {line.strip()!r}, which looks "
                    "like a row; close the cell's quotation mark, or remove its line break"
                )
        yield cells


def _has_closed_cells(record_lines: list[str], delimiter: str) -> bool:
    try:
        next(csv.reader(record_lines, delimiter=delimiter, skipinitialspace=True, strict=True))
    except csv.Error:
        return False
    return True


def _is_ambiguous_line(line: str, header: Sequence[str], delimiter: str) -> bool:
    """Whether `line`, which continues a quoted cell, can also be a row."""
    columns, cells = _find_columns(header), line.split(delimiter)
    quoted_cells = line.partition('"')[0].split(delimiter)
    if not quoted_cells[-1].strip():  # A quotation mark that starts a cell may be a ditto mark.
        return _resembles_row(cells, columns)
    if '"' in line and len(cells) < len(header) and len(quoted_cells) - 1 in columns:
        return False
    return _resembles_row(quoted_cells, columns)


def _resembles_row(cells: Sequence[str], columns: dict[int, int]) -> bool:
    site_column = min(columns, key=columns.__getitem__)
    return len(cells) > max(columns) and bool(NAME_PATTERN.fullmatch(cells[site_column].strip()))


def _parse_rows(lines: list[str], header: _Header) -> list[RosterRow]:
    reader = _read_records(lines, header)
    columns, column_count = _find_columns(header.cells), len(header.cells)
    site_column, organization_column = sorted(columns, key=columns.__getitem__)
    rows = []
    try:
        next(reader)  # Checks the quotation marks of the header.
        for row_number, raw_cells in enumerate(reader, start=header.row_number + 1):
            cells = [_normalize_text(cell) for cell in raw_cells] + [""] * column_count
            if any(cells[column_count:]):
                raise csv.Error(
                    f"row {row_number} has more cells than the header; "
                    f"enclose a value that contains {header.delimiter!r} in quotation marks"
                )
            if any(cells) and _find_columns(cells) != columns:
                rows.append(RosterRow(cells[site_column], cells[organization_column], row_number))
    except csv.Error as error:
        raise ConfigurationError(f"invalid CSV: {error}") from None
    return rows


def _select_cells(cells: Sequence[str], indexes: Iterable[int]) -> list[str]:
    return [cells[index] for index in indexes if index < len(cells)]
