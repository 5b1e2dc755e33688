"""Prometheus gauges whose values are read at the time of a scrape."""

from collections.abc import Mapping

from prometheus_client.core import GaugeMetricFamily, Metric
from prometheus_client.registry import Collector


def create_gauge(name: str, description: str, value: float) -> Metric:
    return GaugeMetricFamily(f"secagg_{name}", description, value=value)


def create_labelled_gauge(
    name: str, description: str, label: str, values: Mapping[str, float]
) -> Metric:
    gauge = GaugeMetricFamily(f"secagg_{name}", description, labels=[label])
    for label_value, value in values.items():
        gauge.add_metric([label_value], value)
    return gauge


class MetricList(Collector):
    def __init__(self, *metrics: Metric) -> None:
        self._metrics = metrics

    def collect(self) -> tuple[Metric, ...]:
        return self._metrics
