"""Trainers that do what ordinary training scripts do, for `test_trainer_processes`.

`secagg site run` imports this module. As a program, `DIRECTORY FUNCTION VERSION` calls `Site.run`.
"""

import argparse
import ctypes
import logging
import multiprocessing
import os
import resource
import signal
import subprocess
import sys
import threading
import time
import traceback
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from secagg import Site
from secagg.site.trainer_state import StateFile
from secagg.site.training import InvalidResultError
from secagg.storage.files import write_durably
from tests.integration.base_case import train

executor = ProcessPoolExecutor(1, multiprocessing.get_context("fork"))
ranks = []
leaked_files = []


def record_call(context):
    with (context.data_directory / "calls").open("a") as file:
        print(context.version, os.getpid(), file=file)


def use_whole_process(model, context):
    """Holds the GIL for longer than the liveness timeout, which is 3 s."""
    assert threading.current_thread() is threading.main_thread()
    assert "aiohttp" not in sys.modules
    signal.signal(signal.SIGUSR1, lambda *_: None)
    np.seterr(all="raise")
    os.chdir("/")
    if context.version == 0:
        if (process_id := os.fork()) == 0:
            sys.exit(7)
        assert os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]) == 7
        ctypes.PyDLL(None).sleep(12)
    assert executor.submit(abs, -1).result() == 1
    return train(model, context)


def parse_arguments(model, context):
    parser = argparse.ArgumentParser()
    parser.add_argument("--epochs", type=int)
    assert parser.parse_args().epochs == 3
    return train(model, context)


def overwrite_result(model, context):
    result = train(model, context)
    threading.Timer(0.05, model["weight"].fill, [1000]).start()
    return result


def repeat_command(**options):
    command = [sys.executable, "-m", sys.modules["__main__"].__spec__.name, *sys.argv[1:]]
    ranks.append(subprocess.Popen(command, env=os.environ | {"LOCAL_RANK": "1"}, **options))


def start_rank(model, context):
    """Like Lightning's `ddp`: repeat this command once, then meet the other rank in every call."""
    if "LOCAL_RANK" in os.environ:
        (context.data_directory / f"rank-{context.version}").write_bytes(model["weight"].tobytes())
        return None
    if not ranks:
        repeat_command()
    path = context.data_directory / f"rank-{context.version}"
    while not path.exists() or path.read_bytes() != model["weight"].tobytes():
        assert ranks[0].poll() is None
        time.sleep(0.01)
    return train(model, context)


def lose_rank(model, context):
    if "LOCAL_RANK" in os.environ and context.version == 1:
        signal.raise_signal(signal.SIGKILL)
    return start_rank(model, context)


def exchange_versions(version):
    """A collective operation of two ranks, which returns the version of the other one."""
    input_file, output_file = (
        (ranks[0].stdout, ranks[0].stdin) if ranks else (sys.stdin, sys.stdout)
    )
    print(version, file=output_file, flush=True)
    return int(input_file.readline() or version)


def fail_in_rank_0(model, context):
    """Rank 0 fails on version 1, before the collective operation. It returns after rank 1."""
    is_first_rank = "LOCAL_RANK" not in os.environ
    if is_first_rank and not ranks:
        repeat_command(stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    if is_first_rank:
        StateFile("state.bin").write_state(context.data_directory, b"rank 0")
        if context.version == 1:
            raise InvalidResultError("transient error")
    model["weight"] += 100 * (exchange_versions(context.version) - context.version)
    if is_first_rank:
        time.sleep(0.5)
    else:
        StateFile("state.bin").write_state(context.data_directory, b"rank 1")
    return train(model, context)


def format_exception_lazily(error, format_exception=traceback.format_exception):
    """From Python 3.15 on, the first call imports a module, for which it opens a file."""
    open(os.devnull).close()
    return format_exception(error)


def exhaust_descriptors(model, context):
    if context.version == 0:
        traceback.format_exception = format_exception_lazily
        resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))
        for _ in range(256):
            leaked_files.append(open(os.devnull))  # noqa: SIM115
    leaked_files.clear()
    return train(model, context)


def run_script_that_saves_on_sigterm(model, context):
    script = "trap 'sleep 0.2; touch checkpoint; exit' TERM; echo 0 $$ >calls; sleep 3600 & wait"
    subprocess.run(["sh", "-c", script], cwd=context.data_directory)


def fork_and_block(model, context):
    executor.submit(abs, -1).result()
    record_call(context)
    time.sleep(3600)


def exit_on_sigterm(model, context):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(42))
    record_call(context)
    time.sleep(3600)


def hang_on_version_0(model, context):
    record_call(context)
    while context.version == 0 and not (context.data_directory / "release").exists():
        time.sleep(0.01)
    return train(model, context)


def hang_in_first_call(model, context):
    is_first_call = not (context.data_directory / "calls").exists()
    record_call(context)
    time.sleep(3600 * is_first_call)
    return train(model, context)


def crash_in_turn(model, context):
    executor.submit(abs, -1).result()
    if context.version == 0:
        ctypes.string_at(0)
    elif context.version == 1:
        os.fsync = lambda _: os._exit(3)
        write_durably(context.data_directory / "state.bin", b"state")
    elif context.version == 2:
        sys.exit(3)
    return train(model, context)


if __name__ == "__main__":
    logging.basicConfig(level="INFO")
    if "--two-runs" in sys.argv:
        Site(Path(sys.argv[1])).run(globals()[sys.argv[2]], 2)
    if "--early-rank" in sys.argv:
        if "LOCAL_RANK" not in os.environ:
            repeat_command(stdout=subprocess.PIPE)
            ranks[0].stdout.readline()
            time.sleep(1)
        print(flush=True)
        Site(Path(sys.argv[1])).run(globals()[sys.argv[2]], 1)
    Site(Path(sys.argv[1])).run(globals()[sys.argv[2]], int(sys.argv[3]))
    executor.shutdown()
