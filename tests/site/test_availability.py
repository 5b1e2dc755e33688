"""The windows of `--available`: their spellings, and the local time through the year."""

import contextlib
import os
import re
import time
from datetime import datetime
from zoneinfo import ZoneInfo

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from secagg.errors import ConfigurationError
from secagg.site.availability import Availability
from secagg.site.options import SiteOptions
from secagg.site.window_clock import WindowClock

ZONES = ("UTC", "Europe/Berlin", "America/Santiago", "Australia/Lord_Howe", "Asia/Kathmandu")
MINUTES = st.integers(0, 24 * 60 - 1)
WINDOWS = st.lists(
    st.tuples(MINUTES, MINUTES).filter(lambda window: window[0] != window[1]),
    min_size=1,
    max_size=3,
)
quick = settings(max_examples=150, deadline=None, derandomize=True)


@contextlib.contextmanager
def use_time_zone(name):
    try:
        with pytest.MonkeyPatch.context() as patch:
            patch.setitem(os.environ, "TZ", name)
            time.tzset()
            yield ZoneInfo(name)
    finally:
        time.tzset()


def is_covered(windows, minute):
    return any(
        start <= minute < end if start < end else minute >= start or minute < end
        for start, end in windows
    )


def format_windows(windows, time_format="{:02}:{:02}", dash="-", separator=","):
    return separator.join(
        dash.join(time_format.format(*divmod(minute, 60)) for minute in window)
        for window in windows
    )


@pytest.mark.parametrize(
    "text",
    [
        "22:00-06:00",
        "22-6",
        " 22:00 - 06:00 ",
        "22:00\N{EN DASH}06:00",
        "22:00\N{NO-BREAK SPACE}\N{EM DASH}\N{NO-BREAK SPACE}6:00",
        "22\N{MINUS SIGN}06",
        "2200-0600",
        "22.00-6.00",
        "22h-6h",
        "22h00-06h00",
        "22:00:00-06:00:00",
        "10pm-6am",
        "10:00 PM to 6:00 a.m.",
        "22-24,0-6",
        "22-0; 24-6;",
        "22-2 1-6",
        "22-2 and 2-6",
        "\N{FULLWIDTH DIGIT TWO}\N{FULLWIDTH DIGIT TWO}\N{FULLWIDTH TILDE}6",
    ],
)
def test_spellings_give_the_same_window(text):
    assert str(Availability.parse([text])) == "22:00-06:00"


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ("", "expected windows such as 22:00-06:00"),
        ("22:00", "expected windows such as"),
        ("22:00-", "expected windows such as"),
        ("night", "expected windows such as"),
        ("Mon-Fri 22-6", "expected windows such as"),
        ("22:00-06:00 UTC", "expected windows such as"),
        ("22.5-6", "expected windows such as"),
        ("22-612-13", "expected windows such as"),
        ("22-6-8", "expected windows such as"),
        ("930-1700", "expected windows such as"),
        ("25-6", "'25' is no time of day"),
        ("22:60-6", "'22:60' is no time of day"),
        ("22-24:01", "'24:01' is no time of day"),
        ("13pm-6am", "hour=13, expected 1 to 12"),
        ("10-6pm", "after both times"),
        ("6-6", "for the whole day, write 00:00-24:00"),
        ("24-0", "starts when it ends"),
        ("1-2," * 300, "at most 1000 characters"),
        (22, "expected a string"),
    ],
)
def test_unclear_window_is_refused(text, expected_message):
    with pytest.raises(ConfigurationError, match=f"^available=.*{re.escape(expected_message)}"):
        SiteOptions.parse(None, text)


@pytest.mark.parametrize("texts", [[], ["0-24"], ["6-18", "18-6"]])
def test_site_without_a_gap_is_always_open(texts):
    assert WindowClock(Availability.parse(texts)).open_seconds == float("inf")


@quick
@given(
    WINDOWS,
    st.sampled_from(["{:02}:{:02}", "{}:{:02}", "{:02}{:02}", "{}.{:02}", "{}h{:02}"]),
    st.sampled_from(["-", " - ", "\N{EN DASH}", " to ", ".."]),
    st.sampled_from([",", ", ", ";", " ", "\n"]),
)
def test_every_spelling_covers_exactly_its_minutes(windows, time_format, dash, separator):
    availability = Availability.parse([format_windows(windows, time_format, dash, separator)])

    assert availability.minutes == {item for item in range(1440) if is_covered(windows, item)}
    assert Availability.parse([str(availability)]) == availability


@quick
@given(st.text("0123456789:.-,; apmht\N{EN DASH}", max_size=14) | st.text(max_size=8))
def test_any_text_gives_a_window_or_a_clear_error(text):
    with contextlib.suppress(ConfigurationError):
        assert Availability.parse([text]).minutes


@quick
@given(
    WINDOWS,
    st.sampled_from(ZONES),
    st.sampled_from(["2027-03-27", "2027-10-30", "2027-04-03", "2027-09-04", "2027-10-02"]),
    st.floats(0, 2 * 86_400),
)
def test_state_follows_the_wall_clock_until_the_next_change(windows, zone_name, day, offset):
    """Each day precedes a change of daylight saving time in one of the zones."""
    availability = Availability.parse([format_windows(windows)])
    with use_time_zone(zone_name) as zone:

        def is_open(unix_time):
            local = datetime.fromtimestamp(int(unix_time), zone)
            return is_covered(windows, 60 * local.hour + local.minute)

        now = datetime.fromisoformat(f"{day}T00:00Z").timestamp() + offset
        change = availability.find_next_change(now)

        assert availability.is_open(now) == is_open(now)
        if not availability.is_always_open:
            assert now < change
            assert is_open(change) != is_open(now)
            assert {is_open(item) for item in range(int(now), int(change), 59)} == {is_open(now)}


@pytest.mark.parametrize(
    ("start", "expected_hours"),
    [("2027-01-09T22:00", 8), ("2027-03-27T22:00", 7), ("2027-10-30T22:00", 9)],
)
def test_night_lasts_as_long_as_the_wall_clock_says(monkeypatch, start, expected_hours):
    clock = WindowClock(Availability.parse(["22-6"]))
    with use_time_zone("Europe/Berlin") as zone:
        now = datetime.fromisoformat(start).replace(tzinfo=zone).timestamp()
        for elapsed_seconds, expected_seconds in [
            (0, 3600 * expected_hours),
            (-1, 0),  # The clock was set back.
            (3600 * expected_hours - 1, 1),
            (3600 * expected_hours, 0),
        ]:
            monkeypatch.setattr(time, "time", lambda seconds=now + elapsed_seconds: seconds)
            assert clock.open_seconds == expected_seconds


@pytest.mark.parametrize("max_mbps", [0, -1, 0.01, 1e9, float("nan"), float("inf"), True, "10"])
def test_invalid_rate_limit_is_refused(max_mbps):
    with pytest.raises(ConfigurationError, match=r"max_mbps=.* from 0\.1 to 100000"):
        SiteOptions.parse(max_mbps, None)


@pytest.mark.parametrize("version", ["", " 1", "a\nb", "x" * 65, 1.1, 2, None])
def test_trainer_version_must_be_short_text(version):
    with pytest.raises(ConfigurationError, match="expected a string of 1 to 64 printable"):
        SiteOptions().add_trainer_versions({"default": version}, ["default"])


def test_trainer_version_of_a_job_that_the_site_does_not_run_is_refused():
    with pytest.raises(ConfigurationError, match="job='demnd', but this site runs only demand"):
        SiteOptions().add_trainer_versions({"demnd": "1"}, ["demand"])


@pytest.mark.parametrize("name", ["Europe/Vienna", "US/Eastern", "Japan", "Etc/GMT+5"])
def test_hours_in_a_time_zone_without_a_file_are_refused(name, monkeypatch, tmp_path):
    with use_time_zone("UTC"), monkeypatch.context() as patch:
        patch.setenv("TZDIR", str(tmp_path))
        patch.setenv("TZ", name)
        time.tzset()

        assert Availability.parse([]).is_always_open
        with pytest.raises(ConfigurationError, match=rf"{re.escape(name)}.*tzdata"):
            Availability.parse(["22:00-06:00"])


@pytest.mark.parametrize("name", ["", "UTC", "Etc/UTC", "UTC0", "<+00>0", ":/etc/localtime"])
def test_utc_needs_no_file(name, monkeypatch, tmp_path):
    with use_time_zone("UTC"), monkeypatch.context() as patch:
        patch.setenv("TZDIR", str(tmp_path))
        patch.setenv("TZ", name)
        time.tzset()

        assert not Availability.parse(["22:00-06:00"]).is_always_open
