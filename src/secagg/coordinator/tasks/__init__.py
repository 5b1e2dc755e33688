"""Tasks on the nodes: the workers relay the sites' sessions, and the leader's core adds the sum.

Tasks have their own connections, and no part in a job's attempt. So a round never waits behind a
task's message, and a task's failure cannot end a round.
"""
