"""Reads a site's sales from a CSV or Parquet file into one daily series for each store and item.

A row is a transaction or a day's total. A value that could be read in two ways, such as 01/02/2024
or 1,234, is decided by the rest of its column. If that cannot decide it, an option must.
"""

import argparse
import csv
import itertools
import re
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow.parquet

MAX_DAY_COUNT = 3 * 366
"""Older sales are ignored, which bounds the memory for each series."""
_COLUMN_NAMES = {
    "date": ["date", "day", "salesdate", "saledate", "orderdate", "timestamp", "datetime"],
    "item": ["item", "itemid", "sku", "product", "productid", "article"],
    "quantity": ["quantity", "qty", "units", "unitssold", "unitsales", "sales", "demand"],
    "store": ["store", "storeid", "shop", "location"],
}
"""By role, the recognized names without case, spaces and punctuation. The first present wins."""
_REQUIRED_ROLES = {"date", "item", "quantity"}
_MAX_TITLE_LINE_COUNT = 20
_DATE_FORMATS = [
    *("%Y-%m-%d", "%Y/%m/%d", "%Y.%m.%d", "%Y%m%d"),
    *(
        date_format.replace("%Y", year)
        for year in ("%Y", "%y")
        for date_format in (
            *("%d.%m.%Y", "%d/%m/%Y", "%m/%d/%Y", "%d-%m-%Y", "%m-%d-%Y"),
            *("%d-%b-%Y", "%d %b %Y", "%d %B %Y", "%b %d, %Y", "%B %d, %Y"),
        )
    ),
]
_TIME_SUFFIX = r"(?i)(?:T|,? +)\d{1,2}:\d\d(?::\d\d(?:\.\d+)?)? ?(?:[AP]M)? ?(?:Z|UTC|[+-][\d:]+)?$"


class SalesError(Exception):
    """The message names the file, and the line or row of an invalid value."""


@dataclass(frozen=True)
class Sales:
    series: pd.DataFrame
    """The item, and the store if the file has that column, of each row of `quantities`."""
    first_day: int
    """That of the first column of `quantities`, counted from 1970-01-01."""
    quantities: np.ndarray
    """NaN before the first row of a series, and where a row has no quantity."""


def add_sales_options(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("the sales file")
    group.add_argument("--sales", default="sales.csv", help="CSV or Parquet; may hold {site_id}.")
    for role in _COLUMN_NAMES:
        group.add_argument(f"--{role}-column", metavar="NAME")
    group.add_argument("--date-format", help="As for strptime, such as %%d/%%m/%%Y.")
    group.add_argument("--decimal", choices=".,", help="The decimal separator.")
    group.add_argument("--encoding", default="utf-8-sig", help="Such as cp1252 or utf-16.")


def read_sales(path: Path, options: argparse.Namespace) -> Sales:
    try:
        table = _read_parquet(path, options) if _is_parquet(path) else _read_csv(path, options)
        if table.empty:
            raise SalesError("it has no rows of sales")
        keys = [role for role in ("store", "item") if role in table]
        for role in keys:
            table[role] = _convert_to_text(table[role])
            _refuse_values(table[role], table[role] == "", "expected an ID")
        table["date"] = _parse_days(table["date"], options.date_format)
        table["quantity"] = _parse_quantities(table["quantity"], options.decimal)
        return _sum_by_day(table, keys)
    except UnicodeError as error:
        raise SalesError(f"{path}: {error}; save it as UTF-8, or pass --encoding") from None
    except (SalesError, OSError, LookupError, csv.Error, pyarrow.ArrowException) as error:
        raise SalesError(f"{path}: {error}") from None


def _is_parquet(path: Path) -> bool:
    """A directory is a partitioned data set."""
    if path.is_dir():
        return True
    with path.open("rb") as file:
        return file.read(4) == b"PAR1"


def _normalize_name(name: str) -> str:
    return re.sub(r"[\W_]", "", name.casefold())


def _match_columns(header: list[str], options: argparse.Namespace) -> dict[str, int] | None:
    """Return the index of each role's column, or None if this is not the header."""
    names, indexes = list(map(_normalize_name, header)), {}
    for role, candidates in _COLUMN_NAMES.items():
        if chosen_name := getattr(options, f"{role}_column"):
            candidates = [_normalize_name(chosen_name)]
        if present_names := [name for name in candidates if name in names]:
            indexes[role] = names.index(present_names[0])
        elif chosen_name or role in _REQUIRED_ROLES:
            return None
    for index in indexes.values():
        if names.count(names[index]) > 1:
            raise SalesError(f"several columns are named {header[index]!r}; rename all but one")
    return indexes


def _create_header_error(description: str) -> SalesError:
    return SalesError(
        f"expected columns for the date, the item and the quantity, but {description}; name them "
        "with --date-column, --item-column, --quantity-column and --store-column"
    )


def _read_parquet(path: Path, options: argparse.Namespace) -> pd.DataFrame:
    dataset = pyarrow.parquet.ParquetDataset(path)
    header = dataset.schema.names
    if (indexes := _match_columns(header, options)) is None:
        raise _create_header_error(f"it has {header}")
    columns = dataset.read([header[index] for index in indexes.values()])
    table = columns.rename_columns(list(indexes)).to_pandas(ignore_metadata=True)
    return table.set_axis(pd.RangeIndex(1, len(table) + 1, name="row")).dropna(how="all")


def _read_csv(path: Path, options: argparse.Namespace) -> pd.DataFrame:
    with path.open(encoding=options.encoding, newline="") as file:
        first_lines = list(itertools.islice(file, _MAX_TITLE_LINE_COUNT))
        for line_index, delimiter in itertools.product(range(len(first_lines)), ",;\t|"):
            lines = itertools.chain(first_lines[line_index:], file)
            reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True, strict=True)
            header = next(csv.reader([first_lines[line_index]], reader.dialect, strict=False), [])
            if indexes := _match_columns(header, options):
                break
        else:
            raise _create_header_error(f"it begins with {''.join(first_lines[:2])[:200]!r}")
        header, rows = next(reader), {}
        for fields in reader:
            line_number = line_index + reader.line_num
            if fields == header or not "".join(fields).strip():  # Joined exports repeat the header.
                continue
            if len(fields) <= max(indexes.values()) or "".join(fields[len(header) :]).strip():
                raise SalesError(
                    f"line {line_number} has {len(fields)} fields, expected {len(header)}; delete "
                    f"a line that is no sale, and quote a value that holds {delimiter!r}"
                )
            rows[line_number] = [fields[index] for index in indexes.values()]
    return pd.DataFrame(list(rows.values()), pd.Index(rows.keys(), name="line"), list(indexes))


def _convert_to_text(column: pd.Series) -> pd.Series:
    return column.astype("string").fillna("").str.normalize("NFKC").str.strip()


def _refuse_values(column: pd.Series, is_invalid: pd.Series, remedy: str) -> None:
    if is_invalid.any():
        index = is_invalid.idxmax()
        location = f"{column.index.name} {index}"
        raise SalesError(f"{location} has the {column.name} {str(column[index])!r}: {remedy}")


def _select_reading(column: pd.Series, readings: dict[str, pd.Series], option: str) -> pd.Series:
    """Return the one reading of the whole column. In `readings`, an invalid value is missing."""
    best_name = min(readings, key=lambda name: readings[name].isna().sum())
    best = readings[best_name]
    _refuse_values(column, best.isna(), f"correct or delete it, or pass {option}")
    for name, other in readings.items():
        if other.notna().all():
            remedy = f"it is ambiguous; pass {option} {best_name!r} or {option} {name!r}"
            _refuse_values(column, other != best, remedy)
    return best


def _parse_days(column: pd.Series, date_format: str | None) -> pd.Series:
    """A time is dropped, so a sale stays on the date that is written, in any time zone."""
    texts = _convert_to_text(column)
    if not re.search("%[HI]", date_format or ""):
        texts = texts.str.replace(re.compile(_TIME_SUFFIX), "", regex=True)
    distinct_texts = texts.drop_duplicates()
    try:
        readings = {
            name: pd.to_datetime(distinct_texts, format=name, errors="coerce").dt.tz_localize(None)
            for name in ([date_format] if date_format else _DATE_FORMATS)
        }
    except (ValueError, re.error) as error:
        raise SalesError(f"--date-format {date_format!r} is invalid: {error}") from None
    dates = _select_reading(distinct_texts, readings, "--date-format")
    is_future = dates > pd.Timestamp.now() + pd.Timedelta(days=2)
    _refuse_values(distinct_texts, is_future, "it is in the future")
    days = dates.to_numpy().astype("datetime64[D]").astype(np.int64)
    return texts.map(dict(zip(distinct_texts, days, strict=True)))


def _parse_quantities(column: pd.Series, decimal: str | None) -> pd.Series:
    """Return NaN for an empty value."""
    if pd.api.types.infer_dtype(column) in ("integer", "floating", "decimal"):
        values = column.astype(float)
    else:
        texts = _convert_to_text(column)
        distinct_texts = texts[~texts.str.upper().isin(["", "NA", "N/A", "NAN", "NULL"])]
        distinct_texts = distinct_texts.drop_duplicates()
        readings = {
            separator: distinct_texts.map(lambda text, item=separator: _parse_number(text, item))
            for separator in decimal or ".,"
        }
        numbers = _select_reading(distinct_texts, readings, "--decimal")
        values = texts.map(dict(zip(distinct_texts, numbers, strict=True))).astype(float)
    _refuse_values(column, values.abs() > 1e12, "expected at most 1e12")
    return values


def _parse_number(text: str, decimal: str) -> float:
    """Return NaN unless `text` is a number. A return may be written as -3, 3- or (3)."""
    text = re.sub(r"^\((.*)\)$|^(.*)-$", r"-\1\2", text.replace("\N{MINUS SIGN}", "-"))
    group_separator = rf"[{'.' if decimal == ',' else ','}\s'\N{{RIGHT SINGLE QUOTATION MARK}}]"
    integer = rf"\d*|[1-9]\d{{0,2}}(?:{group_separator}\d{{3}})+"
    if not re.fullmatch(
        rf"[+-]?(?=[{decimal}]?\d)({integer})([{decimal}]\d*)?([eE][+-]?\d+)?", text
    ):
        return np.nan
    return float(re.sub(group_separator, "", text).replace(",", "."))


def _sum_by_day(table: pd.DataFrame, keys: list[str]) -> Sales:
    """After the first row of a series, a day without a row had no sales. Returns are deducted."""
    table = table[table["date"] > table["date"].max() - MAX_DAY_COUNT]
    groups, first_day = table.groupby(keys), int(table["date"].min())
    series_indexes, day_indexes = groups.ngroup().to_numpy(), table["date"].to_numpy() - first_day
    quantities = np.zeros((groups.ngroups, day_indexes.max() + 1), np.float32)
    np.add.at(quantities, (series_indexes, day_indexes), table["quantity"].to_numpy())
    first_days = groups["date"].min()
    is_unlisted = np.arange(quantities.shape[1]) < first_days.to_numpy()[:, None] - first_day
    quantities[is_unlisted] = np.nan
    return Sales(first_days.index.to_frame(index=False), first_day, quantities.clip(min=0))
