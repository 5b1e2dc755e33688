# HANG-23: lookups of lost names blocked every connection

**Found by.** An independent test of the platform, run by a model.

**How it showed.** With two of five replicas lost together with their name servers, even connections to 127.0.0.1 timed out.

**Cause.** libuv runs two lookups at a time, and uvloop sends numeric addresses through the same queue.

**Fix.** `transport/event_loop.py` parses numeric addresses at once, and gives each name its own thread. A slow or temporarily
failed lookup yields the last known addresses. The supervisor keeps the thread pool of asyncio.

**Test.** `tests/transport/test_event_loop.py`.

**Cost.** If a lookup takes over 0.25 s, a moved name is followed one lookup later.
