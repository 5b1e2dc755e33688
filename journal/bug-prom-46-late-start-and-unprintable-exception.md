# PROM-46: Three small faults of the site and the supervisor

Models found them while testing and reading the code.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a missed upload, the trainer got more time. | The reserve became twice that of a call which had begun late. | A missed upload never lowers the reserve. | `test_missed_upload_after_a_late_start_does_not_lengthen_the_training` |
| An exception whose `__str__` raises ended the trainer's loop. | The handler formatted it unguarded. | The message names the second exception. | `test_exception_whose_str_raises_fails_only_its_call` |
| The supervisor and etcd, which hold the node's key, could dump core. | Only the core and the workers set the limit. | The supervisor sets it, and etcd inherits it. | `test_sites_and_node_processes_cannot_dump_core` |

**Cost:** a crash of etcd leaves no core file.
