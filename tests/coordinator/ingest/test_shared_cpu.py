from tests.coordinator.ingest.test_bandwidth import create_budget, run_transfers


def test_node_that_shares_its_cpu_admits_its_uploads_within_a_round():
    node_rate, site_count, upload_bytes, round_seconds = 250e6, 300, 80e6, 600

    utilization, _ = run_transfers(create_budget(2), node_rate, 2.5e6, 2_500_000, "other_program")

    assert site_count * upload_bytes / (utilization * node_rate) < round_seconds
    assert utilization < 1 / 3
