# Tests changed for bit planes

No test was deleted, and no limit changed.

| File | Change |
| --- | --- |
| `tests/protocol/vectors.json` | Four values follow from the two new fields of the encoding. The independent implementation in `test_vectors.py` reproduces them. It has no vector with planes. |
| `tests/protocol/{aggregation,test_vectors,test_word_vectors}.py` | `create_ending` takes the counters' indexes. |
| `tests/site/{test_upload_transfer,test_link_queue}.py` | The mock uploads have `planes=None`. |
