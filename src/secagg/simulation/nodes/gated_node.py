"""Like `secagg coordinator run`, but the core is `gated_core`.

Usage: `python -m secagg.simulation.nodes.gated_node GATE_SOCKET DIRECTORY`.
"""

import sys
from pathlib import Path

from secagg.configuration import NodeDirectory
from secagg.coordinator.supervisor.main import run_node
from secagg.logs import configure_logging


def main() -> None:
    gate_path, directory = sys.argv[1], NodeDirectory(Path(sys.argv[2]))
    configure_logging(directory.config.name)
    run_node(directory, core_program=["secagg.simulation.nodes.gated_core", gate_path])


if __name__ == "__main__":
    main()
