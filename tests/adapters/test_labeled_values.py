"""Arrays are added by position, so a value whose labels are not its positions is refused."""

import numpy as np
import pytest
from safetensors.numpy import save

from secagg.adapters.flower_values import convert_trained_list
from secagg.protocol.evaluation import Ratio, encode_metrics
from secagg.protocol.task_values import InvalidValuesError, decode_sums, encode_values
from secagg.protocol.vector.model import Model
from secagg.site.training import InvalidResultError, convert_tensor
from tests.support.extras import import_extra

pd = import_extra("pandas")
pa = import_extra("pyarrow")
COUNTS = pd.Series(["dairy", "bakery", "dairy"]).value_counts()


@pytest.mark.parametrize(
    "value",
    [
        COUNTS,
        COUNTS.sort_index(),
        pd.Series([1, 1, 0]).value_counts(),
        pd.DataFrame({"dairy": [1], "bakery": [2]}),
        pd.DataFrame([[1], [2]], index=["dairy", "bakery"]),
        [COUNTS, COUNTS],
        [(COUNTS,)],
        pa.table({"dairy": [1], "bakery": [2]}),
    ],
)
def test_labeled_value_is_refused_without_its_labels(value):
    for encode_result, result in (
        (encode_values, value),
        (encode_metrics, value),
        (encode_metrics, Ratio(value, 1)),
    ):
        with pytest.raises(InvalidValuesError, match=r"'sales' holds labeled.*to_dict") as failure:
            encode_result({"sales": result})
        assert "dairy" not in str(failure.value)


def test_remedies_and_positional_values_are_accepted():
    values = {
        **COUNTS.to_dict(),
        "ordered": COUNTS.reindex(["bakery", "dairy"]).to_numpy(),
        "series": pd.Series([3, 4]),
        "table": pd.DataFrame([[5, 6]]),
    }

    sums = decode_sums(*encode_values(values))

    assert {name: array.tolist() for name, array in sums.items()} == {
        "bakery": 1,
        "dairy": 2,
        "ordered": [1, 2],
        "series": [3, 4],
        "table": [[5, 6]],
    }


def test_trainer_may_return_no_labeled_tensor():
    [tensor] = Model(save({"weight": np.zeros(2)})).tensors

    with pytest.raises(InvalidResultError, match="'weight' has labels"):
        convert_tensor(tensor, COUNTS)
    with pytest.raises(InvalidResultError, match="'weight' has labels"):
        convert_trained_list([COUNTS], {"weight": np.zeros(2)})
    assert convert_tensor(tensor, pd.Series([1.0, 2.0])).tolist() == [1, 2]
