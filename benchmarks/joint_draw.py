"""How often slow sites take part in four jobs, with independent draws and with the joint draw.

    python -m benchmarks.joint_draw [--sites 2400] [--periods 100]

It runs the production schedulers on a simulated clock. A tenth of the sites have links of 2 Mbps,
and three tenths have 20 Mbps down and 5 Mbps up. An overbooked site does not count as taking part.
"""

import argparse
import random
import statistics
import time

from tests.protocol.job_schedules import FAST_MBPS, JOB_NAMES, MEDIUM_MBPS, SLOW_MBPS, JobSchedules

POPULATIONS = {
    "all online": {},
    "5% offline": {"offline_fraction": 0.05},
    "80% subscribe": {"subscribed_fraction": 0.8},
    "back to back": {"settings": [{"back_to_back": True}] * 4},
    "periods of 600 and 900 s": {"settings": [{}, {"round_seconds": 900.0}] * 2},
}


def run_population(
    site_count, period_count, is_joint, offline_fraction=0.0, subscribed_fraction=1.0, settings=None
):
    """The slow sites subscribe to every job."""
    generator = random.Random(0)
    links = ([SLOW_MBPS] + [MEDIUM_MBPS] * 3 + [FAST_MBPS] * 6) * (site_count // 10)
    offline_sites = generator.sample(range(site_count), round(offline_fraction * site_count))
    schedules = JobSchedules(links, is_joint=is_joint, offline_sites=offline_sites)
    schedules.unmeasured_sites = set(range(site_count))
    for job, changes in zip(JOB_NAMES, settings or [{}] * 4, strict=True):
        subscribers = [
            index
            for index, link in enumerate(links)
            if link == SLOW_MBPS or generator.random() < subscribed_fraction
        ]
        schedules.add_job(job, site_count // 4, subscribers=subscribers, **changes)
    schedules.run_for(600 * period_count)
    return schedules


def describe_links(schedules, link, capacity):
    shares = [schedules.measure_share(job, link, capacity=capacity) for job in JOB_NAMES]
    overbooked_count = len(schedules.list_overbookings(link, capacity))
    return (
        f"{statistics.mean(shares):.2f} ({min(shares):.2f} to {max(shares):.2f}), "
        f"{overbooked_count / len(schedules.attempts):.2f} overbooked in an attempt"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=2400)
    parser.add_argument("--periods", type=int, default=100)
    arguments = parser.parse_args()
    for name, population in POPULATIONS.items():
        for is_joint in (False, True):
            started_at = time.process_time()
            schedules = run_population(arguments.sites, arguments.periods, is_joint, **population)
            milliseconds = 1000 * (time.process_time() - started_at) / len(schedules.attempts)
            reported = schedules.leaders["default"].scheduler.joint_draw.list_reduced_shares(
                "default", schedules.now
            )
            print(
                f"{name}, {'joint' if is_joint else 'independent'}: "
                f"slow {describe_links(schedules, SLOW_MBPS, 1)}; "
                f"medium {describe_links(schedules, MEDIUM_MBPS, 2)}; "
                f"status {min(reported.values(), default=1):.2f}; {milliseconds:.0f} ms an attempt",
                flush=True,
            )


if __name__ == "__main__":
    main()
