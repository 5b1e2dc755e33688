"""An import that holds the GIL for seconds on a busy CPU must precede the first heartbeat."""

import subprocess
import sys

PROGRAM = """
import asyncio, sys
from secagg.site.processes import agent_loop

def exit_with_import_status(*arguments, **options):
    print("ml_dtypes" in sys.modules)
    sys.exit()

agent_loop.SiteFunctions = agent_loop.ProcessFunctions = lambda *arguments: None
agent_loop.SiteAgent = exit_with_import_status
asyncio.run(agent_loop.run_agent(None, {}, None, None))
"""


def test_site_loads_bfloat16_before_it_connects():
    output = subprocess.check_output([sys.executable, "-c", PROGRAM], text=True)

    assert output == "True\n"
