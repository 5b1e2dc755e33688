"""A run's plan: measured, after its bound sum, or early, from the forecast of earlier attempts."""

from collections.abc import Callable, Iterable, Sequence

from secagg.protocol.rounds.floor_margin import get_missed_floor_count, list_concentrated_tensors
from secagg.protocol.rounds.presence import Presence
from secagg.protocol.rounds.view import RunView, StateView
from secagg.protocol.vector.bound_report import Bounds
from secagg.protocol.vector.encoding import Encoding, UploadFormat
from secagg.protocol.vector.forecast import (
    DEFAULT_MARGINS,
    MARGIN_EXTENSIONS,
    Forecast,
    Margins,
    find_plan_error,
    keep_precision,
)
from secagg.protocol.vector.planning import plan_encoding
from secagg.protocol.vector.size_report import SizeSummary
from secagg.protocol.wire import decode, encode, list_positions

MIN_PLANE_UPLOAD_BYTES = 2**24
"""A smaller upload has fewer blocks than a plane has slices, and its planes fit into the socket's
buffers before a limit can arrive."""


def get_forecast(view: StateView, run: RunView) -> Forecast | None:
    """Return the forecast unless the model's header or the sample size has changed since."""
    forecast = view.state.forecast
    is_valid = forecast is not None and forecast.applies_to(run.base_model, run.context.policy)
    return forecast if is_valid else None


def awaits_rates(
    view: StateView, run: RunView, presence: Presence, positions: Iterable[int], now: float
) -> bool:
    """Whether a new leader must delay the plan, which would take an unknown link for a fast one."""
    return view.pacing.is_measurable and any(
        presence.expects_report(run.context.sample[position], now) for position in positions
    )


def plan_uploads(
    view: StateView,
    run: RunView,
    presence: Presence,
    sizes: SizeSummary,
    bounds: Bounds,
    positions: Sequence[int],
    *,
    is_early: bool = False,
) -> bytes:
    """Plan at full width first, because that upload's size decides which links are slow.

    Bit planes let simultaneous uploads share their noise budget. Early ones are not simultaneous.
    """
    context = run.context

    def create_plan(narrow_positions: list[int], *, has_planes: bool = False) -> bytes:
        encoding = plan_encoding(
            run.base_model,
            sizes,
            bounds,
            context.policy,
            site_count=len(positions),
            narrow_positions=narrow_positions,
            metric_names=run.attempt.settings.metrics,
            group_key_digest=run.state.group_key_digest,
            missed_floor_count=get_missed_floor_count(view.state),
            concentrated_tensors=list_concentrated_tensors(view.state),
            has_planes=has_planes,
        )
        return encode(encoding)

    plan = create_plan([])
    upload_size = UploadFormat(context, plan, run.base_model).get_upload_size(positions[0])
    reports = {item: presence.get_report(context.sample[item]) for item in positions}
    narrow_positions = view.pacing.scale_uploads(upload_size).select_narrow_positions(reports)
    has_planes = (
        not is_early and len(narrow_positions) > 1 and upload_size >= MIN_PLANE_UPLOAD_BYTES
    )
    return create_plan(narrow_positions, has_planes=has_planes) if narrow_positions else plan


def plan_early_uploads(
    view: StateView,
    run: RunView,
    presence: Presence,
    forecast: Forecast,
    margins: Margins = DEFAULT_MARGINS,
) -> bytes:
    """Any participant may still report, so the plan holds the rounding noise of all of them."""
    bounds = forecast.predict_bounds(run.base_model, margins)
    positions = list_positions(run.participants)
    return plan_uploads(view, run, presence, forecast.sizes, bounds, positions, is_early=True)


def widen_early_plan(
    view: StateView,
    run: RunView,
    presence: Presence,
    forecast: Forecast,
    default_plan: bytes,
    is_acceptable: Callable[[UploadFormat], bool],
) -> bytes:
    """Add each of `MARGIN_EXTENSIONS` to `default_plan` for which `is_acceptable` holds."""
    margins, plan = DEFAULT_MARGINS, default_plan
    for extension in MARGIN_EXTENSIONS:
        wider_margins = margins.merge(extension)
        wider_plan = plan_early_uploads(view, run, presence, forecast, wider_margins)
        wider_plan = encode(keep_precision(decode(wider_plan, Encoding), decode(plan, Encoding)))
        if is_acceptable(UploadFormat(run.context, wider_plan, run.base_model)):
            margins, plan = wider_margins, wider_plan
    return plan


def find_early_plan_error(
    view: StateView, run: RunView, presence: Presence, bounds: Bounds
) -> str | None:
    """Check the run's early plan against `bounds`, or else the one that it could have had."""
    if run.is_early:
        upload_format = run.upload_format
    elif forecast := get_forecast(view, run):
        # A tensor's first change or new sign says nothing about the next round.
        margins = Margins(covers_new_tensors=True, covers_sign_changes=True)
        plan = plan_early_uploads(view, run, presence, forecast, margins)
        upload_format = UploadFormat(run.context, plan, run.base_model)
    else:
        return None
    positions = list_positions(run.uploaders)
    return find_plan_error(upload_format, run.base_model, bounds, run.context.policy, positions)
