"""`examples/demand_forecaster`: its reader of sales, and a small copy trained by three sites."""

import argparse
import datetime
import decimal
import io
import re
import runpy
import subprocess
import sys

import numpy as np
import pytest

from tests.adapters.test_examples import EXAMPLES_DIRECTORY
from tests.support.commands import COMMAND, run_command
from tests.support.extras import import_extra
from tests.support.site_runs import list_site_paths, run_small_cluster

torch = import_extra("torch")
pd = import_extra("pandas")
import_extra("pyarrow")
DIRECTORY = EXAMPLES_DIRECTORY / "demand_forecaster"
READER = runpy.run_path(DIRECTORY / "sales.py")
NAN = np.nan
EXPECTED = {"007": [3, 0, 1250.5], "Café": [NAN, 0, 2]}
"""From 2024-01-12 on. The return on the second day exceeds that day's sales."""
ROWS = [(12, "007", 1), (12, "007", 2), (13, "Café", -1), (14, "007", 1250.5), (14, "Café", 2)]


def read_sales(path, *arguments):
    READER["add_sales_options"](parser := argparse.ArgumentParser())
    return READER["read_sales"](path, parser.parse_args(arguments))


def assert_sales(sales):
    assert np.datetime64(sales.first_day, "D") == np.datetime64("2024-01-12")
    np.testing.assert_equal(
        dict(zip(sales.series["item"], sales.quantities, strict=True)), EXPECTED
    )


def format_csv(header="date,item,quantity", delimiter=",", date="2024-01-{}", number=str):
    rows = [delimiter.join([date.format(day), item, number(value)]) for day, item, value in ROWS]
    return "\n".join([header.replace(",", delimiter), *rows]) + "\n"


def format_german_number(value):
    return f"{value:,}".translate(str.maketrans(",.", ".,"))


CSV_TEXTS = {
    "plain": format_csv(),
    "windows": "\ufeff" + format_csv().replace("\n", "\r\n"),
    "title_and_empty_rows": 'Sales "January\n,,\n' + format_csv().replace("\n", "\n,,\n\n"),
    "german": "sep=;\n" + format_csv("Date,SKU,Qty", ";", "{}.01.24", format_german_number),
    "american": format_csv(
        " Sale Date,Item ID ,Units Sold", ",", "1/{}/2024 11:30 PM", '"{:,}"'.format
    ),
    "british": format_csv(delimiter="\t", date="{}/01/2024"),
    "month_name": format_csv(delimiter="|", date="{}-Jan-2024"),
    "time_zone": format_csv(date="2024-01-{}T23:30:00-08:00"),
    "accounting": format_csv(number=lambda value: f"({-value})" if value < 0 else f" {value} "),
    "decomposed_accent": format_csv().replace("é", "e\u0301", 1),
    "repeated_header": format_csv().replace("2024-01-13", "date,item,quantity\n2024-01-13"),
}


@pytest.mark.parametrize("kind", CSV_TEXTS)
def test_csv_export_is_read(kind, tmp_path):
    (path := tmp_path / "sales.csv").write_bytes(CSV_TEXTS[kind].encode())
    assert_sales(read_sales(path))


@pytest.mark.parametrize("encoding", ["cp1252", "utf-16"])
def test_other_encoding_and_column_names_need_their_options(encoding, tmp_path):
    (path := tmp_path / "sales.csv").write_text(format_csv("Tag,item,quantity"), encoding)
    with pytest.raises(READER["SalesError"], match="pass --encoding"):
        read_sales(path)
    with pytest.raises(READER["SalesError"], match="--date-column"):
        read_sales(path, "--encoding", encoding)
    assert_sales(read_sales(path, "--encoding", encoding, "--date-column", "tag"))


PARQUET_CHANGES = {
    "plain": lambda table: table,
    "index": lambda table: table.set_index(["date", "item"]),
    "categories": lambda table: table.astype({"item": "category"}),
    "dates": lambda table: table.assign(date=table["date"].dt.date),
    "integer_dates": lambda table: table.assign(date=20240100 + table["date"].dt.day),
    "time_zone": lambda table: table.assign(date=table["date"].dt.tz_localize("Asia/Tokyo")),
    "times": lambda table: table.assign(date=table["date"] + pd.Timedelta("23:59:59.5")),
    "decimals": lambda table: table.assign(quantity=table["quantity"].map(decimal.Decimal)),
    "strings": lambda table: table.astype(str),
}


@pytest.mark.parametrize("kind", [*PARQUET_CHANGES, "partitioned"])
def test_parquet_export_is_read(kind, tmp_path):
    rows = [(datetime.datetime(2024, 1, day), item, value) for day, item, value in ROWS]
    table, path = pd.DataFrame(rows, columns=["date", "item", "quantity"]), tmp_path / "sales"
    if kind == "partitioned":
        table.assign(date=table["date"].dt.date).to_parquet(path, partition_cols=["date"])
    else:
        PARQUET_CHANGES[kind](table).to_parquet(path)
    assert_sales(read_sales(path))


@pytest.mark.parametrize(
    ("row", "option", "expected_day", "expected_quantity"),
    [
        ("01/02/2024;a;1", "--date-format=%d/%m/%Y", "2024-02-01", 1),
        ("01/02/2024;a;1", "--date-format=%m/%d/%Y", "2024-01-02", 1),
        ("2024-01-02;a;1,250", "--decimal=,", "2024-01-02", 1.25),
        ("2024-01-02;a;1,250", "--decimal=.", "2024-01-02", 1250),
    ],
)
def test_ambiguous_value_needs_an_option(row, option, expected_day, expected_quantity, tmp_path):
    (path := tmp_path / "sales.csv").write_text(f"date;item;quantity\n{row}\n")
    with pytest.raises(READER["SalesError"], match=f"line 2 .* ambiguous; pass {option[:9]}"):
        read_sales(path)
    sales = read_sales(path, option)
    assert np.datetime64(sales.first_day, "D") == np.datetime64(expected_day)
    assert sales.quantities.tolist() == [[expected_quantity]]


@pytest.mark.parametrize(
    ("row", "expected_message"),
    [
        ("2024-02-30,a,1", "line 7 has the date '2024-02-30'"),
        ("2204-01-01,a,1", "line 7 has the date '2204-01-01': it is in the future"),
        ("2024-01-14,a,#N/A", "line 7 has the quantity '#N/A'"),
        ("2024-01-14,a,1,5", "line 7 has 4 fields, expected 3"),
        ("Total,,1254.5", "line 7 has the item ''"),
        ('2024-01-14,"a,1\n2024-01-14,a,1', "unexpected end of data"),
    ],
)
def test_invalid_row_is_named(row, expected_message, tmp_path):
    (path := tmp_path / "sales.csv").write_text(format_csv() + row, "utf-8")
    with pytest.raises(READER["SalesError"], match=re.escape(expected_message)):
        read_sales(path)


@pytest.mark.parametrize("seed", range(5))
def test_random_transactions_are_summed_by_store_item_and_day(seed, tmp_path):
    generator, expected = np.random.default_rng(seed), np.zeros((2, 3, 20))
    lines = ["store,item,date,quantity"]
    indexes = [*np.ndindex(2, 3, 1), (0, 0, 19), *generator.integers((2, 3, 20), size=(60, 3))]
    for store, item, day in generator.permutation(indexes):
        quantity = NAN if generator.random() < 0.05 else generator.integers(40) / 4
        expected[store, item, day] += quantity
        lines.append(f"{store},{item},2024-03-{day + 1:02d},{quantity}".removesuffix("nan"))
    (path := tmp_path / "sales.csv").write_text("\n".join(lines))

    np.testing.assert_array_equal(read_sales(path).quantities, expected.reshape(6, 20))


def test_default_network_has_20_million_dense_parameters():
    with torch.device("meta"):
        network = runpy.run_path(DIRECTORY / "network.py")["DemandForecaster"]()

    assert 20e6 < sum(map(torch.numel, network.parameters())) < 20.5e6
    assert not any(isinstance(layer, torch.nn.Embedding) for layer in network.modules())


def test_small_copy_learns_to_forecast_another_site(tmp_path, monkeypatch):
    def run_script(name, *arguments):
        return subprocess.check_output([sys.executable, DIRECTORY / name, *arguments])

    def measure_error(model_name):
        forecasts = pd.read_csv(
            io.BytesIO(run_script("forecast.py", model_name)), parse_dates=["date"]
        )
        table = forecasts.merge(held_out, "left", ["item", "date"]).fillna({"quantity": 0})
        return (table["forecast"] - table["quantity"]).abs().sum() / held_out["quantity"].sum()

    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("OMP_NUM_THREADS", "1")
    run_script("sample_sales.py", "site-1.csv", "site-2.csv", "site-3.parquet")
    for path in [*tmp_path.glob("site-*")]:
        path.rename(path.with_suffix(".sales"))
    sales = runpy.run_path(DIRECTORY / "sample_sales.py")["create_sales"](seed=0)
    is_held_out = sales["date"] > sales["date"].max() - pd.Timedelta(days=28)
    held_out = sales[is_held_out]
    sales[~is_held_out].to_csv("sales.csv", index=False)
    run_script("trainer.py", "--width=32", "--blocks=2")

    model_path = tmp_path / "model.safetensors"
    with run_small_cluster(tmp_path / "federation", model_path, max_versions=4) as federation:
        options = ["--trainer=trainer:train", "--until-version=4", "--"]
        options.append(f"--sales={tmp_path}/{{site_id}}.sales")
        processes = [
            subprocess.Popen([*COMMAND, "site", "run", path, *options], cwd=DIRECTORY)
            for path in list_site_paths(federation)
        ]
        try:
            assert [process.wait(300) for process in processes] == [0, 0, 0]
        finally:
            for process in processes:
                process.kill()
        run_command("model", "get", federation.path, "--output", "trained.safetensors")

    errors = [measure_error(name) for name in ("model.safetensors", "trained.safetensors")]
    assert errors[1] < 0.8 * errors[0]
    sales.to_csv("all-sales.csv", index=False)
    code = (
        f"import sys; sys.path.insert(0, {str(DIRECTORY)!r}); import safetensors.numpy, secagg;"
        "import trainer; model = safetensors.numpy.load_file('trained.safetensors');"
        "wape = trainer.evaluate(model, secagg.TrainContext('site-1', 4, 0.0))['wape'];"
        "print(wape.numerator / wape.denominator)"
    )
    wape = subprocess.check_output([sys.executable, "-c", code, "--sales=all-sales.csv"])
    assert float(wape) == pytest.approx(errors[1], rel=1e-4)
