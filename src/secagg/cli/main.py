"""The `secagg` command.

Command modules import the rest of the package inside their functions, so that one command does not
pay for the imports of all others.
"""

import io
import os
import sys
from typing import Annotated

import typer

from secagg.cli import (
    archive,
    authority,
    control,
    dashboard,
    demo,
    evaluation,
    initialize,
    jobs,
    models,
    nodes,
    privacy,
    simulate,
    site_state,
    sites,
    status,
    tasks,
    trainer_config,
)
from secagg.cli.audit import show_audit_log
from secagg.cli.backup import accept_loss, back_up_cluster, restore_cluster
from secagg.cli.options import LogFormat, LogLevel, create_group
from secagg.cli.output import print_error, take_deferred_errors
from secagg.cli.site_check import check_site
from secagg.errors import SecaggError, UnavailableError
from secagg.init_process import fork_if_init_process
from secagg.logs import configure_logging
from secagg.signal_exits import preserve_keyboard_interrupt

app = create_group("Replicated, dropout-tolerant secure aggregation for federated training.")
app.command("demo")(demo.start_demo)
app.command("init")(initialize.initialize_federation)
app.command("status")(status.show_status)
app.command("dashboard")(dashboard.run_dashboard)
app.command("simulate")(simulate.simulate_scenario)
app.command("pause")(control.pause_training)
app.command("resume")(control.resume_training)
app.command("sum")(tasks.sum_task)
app.command("evaluate")(evaluation.evaluate_models)
app.command("evaluations")(evaluation.show_evaluations)
app.command("audit")(show_audit_log)
app.command("backup")(back_up_cluster)
app.command("restore")(restore_cluster)
app.command("accept-loss")(accept_loss)
app.add_typer(nodes.cluster_app, name="cluster")
app.add_typer(nodes.coordinator_app, name="coordinator")
app.add_typer(nodes.aggregator_app, name="aggregator")
sites.app.command("check")(check_site)
sites.app.add_typer(site_state.app, name="state")
app.add_typer(sites.app, name="site")
app.add_typer(jobs.app, name="job")
app.add_typer(tasks.app, name="task")
app.add_typer(archive.app, name="archive")
app.add_typer(models.app, name="model")
app.add_typer(privacy.app, name="privacy")
app.add_typer(control.settings_app, name="settings")
app.add_typer(trainer_config.app, name="config")
app.add_typer(control.retry_app, name="retry")
authority.app.command("regroup")(tasks.regroup_sites)
app.add_typer(authority.app, name="authority")


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from secagg.release import SOFTWARE_VERSION

        print(f"secagg {SOFTWARE_VERSION}")
        raise typer.Exit


def _raise_deferred_errors(*arguments: object, **options: object) -> None:
    if messages := take_deferred_errors():
        raise UnavailableError(f"the other steps are complete, but {'; '.join(messages)}")


@app.callback(result_callback=_raise_deferred_errors)
def apply_global_options(
    context: typer.Context,
    log_format: LogFormat = None,
    log_level: LogLevel = None,
    version: Annotated[
        bool,
        typer.Option(
            "--version", callback=_print_version, is_eager=True, help="Print the version."
        ),
    ] = False,
) -> None:
    context.with_resource(preserve_keyboard_interrupt())
    context.call_on_close(take_deferred_errors)
    configure_logging(log_format=log_format, log_level=log_level)
    if context.invoked_subcommand != "site":
        # Only users' trainers gain from BLAS. Its idle threads would spin on every core.
        os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")


def main() -> None:
    fork_if_init_process()
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")
    try:
        app(prog_name="secagg")
    except SecaggError as error:
        print_error(str(error))
        sys.exit(1)
    except MemoryError:
        print_error("out of memory: the model or another input is too large for this process")
        sys.exit(1)
    except OSError as error:
        print_error(f"{error.filename}: {error.strerror}" if error.filename else str(error))
        sys.exit(1)
