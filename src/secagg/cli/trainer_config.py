"""`secagg config`."""

from typing import TYPE_CHECKING, Annotated

import typer

from secagg.cli.authority import commit_and_report
from secagg.cli.options import (
    DEFAULT_TIMEOUT_SECONDS,
    AsJson,
    ClientPath,
    FederationPath,
    Job,
    Timeout,
    create_group,
)
from secagg.cli.output import print_json, print_line, print_table
from secagg.cli.session import run_with_client
from secagg.protocol.jobs import DEFAULT_JOB

if TYPE_CHECKING:
    from secagg.administration.authority.membership import Decision
    from secagg.administration.authority.record import Authority, AuthorityState
    from secagg.administration.queries.client import ClusterClient
    from secagg.protocol.membership import TrainerConfig

app = create_group("Show and change the values that trainers receive as context.config.")


async def _read_config(client: "ClusterClient") -> "TrainerConfig":
    from secagg.protocol.membership import verify_policy

    signed_policy = (await client.get_status()).signed_policy
    return verify_policy(
        client.directory.config.authority_key, signed_policy, client.job
    ).trainer_config


@app.command("show")
def show_config(
    directory: ClientPath,
    as_json: AsJson = False,
    timeout: Timeout = DEFAULT_TIMEOUT_SECONDS,
    job: Job = DEFAULT_JOB,
) -> None:
    """Print the trainer configuration of the next attempt."""
    from secagg.administration.authority.trainer_config import format_config_value

    config = run_with_client(directory, timeout, _read_config, job=job)
    if as_json:
        print_json(config)
    else:
        print_table(("KEY", "VALUE"), ((key, format_config_value(config[key])) for key in config))


@app.command("set")
def set_config(
    directory: FederationPath,
    assignments: Annotated[list[str], typer.Argument(metavar="KEY=VALUE...")],
    timeout: Timeout = DEFAULT_TIMEOUT_SECONDS,
    job: Job = DEFAULT_JOB,
) -> None:
    """Sign values for all trainers, from the next attempt on. Other keys keep their values."""
    from secagg.administration.authority.trainer_config import (
        change_trainer_config,
        format_config_value,
        parse_config_value,
    )
    from secagg.administration.settings import split_assignments

    changes = {
        key: parse_config_value(key, text) for key, text in split_assignments(assignments).items()
    }
    commit_and_report(
        directory,
        lambda authority, state: change_trainer_config(authority, state, changes),
        timeout,
        job=job,
    )
    description = ", ".join(f"{key}={format_config_value(changes[key])}" for key in changes)
    print_line(f"Set {description} from the next attempt on.")


@app.command("unset")
def unset_config(
    directory: FederationPath,
    keys: Annotated[list[str], typer.Argument(metavar="KEY...")],
    timeout: Timeout = DEFAULT_TIMEOUT_SECONDS,
    job: Job = DEFAULT_JOB,
) -> None:
    """Remove keys from the next attempt on."""
    from secagg.administration.authority.trainer_config import change_trainer_config

    installed_config = run_with_client(directory, timeout, _read_config, job=job)

    def decide(authority: "Authority", state: "AuthorityState") -> "Decision":
        # An interrupted command has recorded the removal of these, and this one sends it.
        removed_keys = installed_config.keys() - state.policy.trainer_config.keys()
        remaining_keys = [key for key in keys if key not in removed_keys]
        return change_trainer_config(authority, state, {}, remaining_keys)

    commit_and_report(directory, decide, timeout, job=job)
    print_line(f"Removed {', '.join(keys)} from the next attempt on.")
