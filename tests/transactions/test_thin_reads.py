"""Sections and series, whose holders pick the wanted bytes out of their frames."""

import signal

import numpy as np
import pytest

from standins import noise

SHAPE = 24, 5, 131, 257
THIN = [
    np.s_[:, :, 7, 100],
    np.s_[:, :, 64],
    np.s_[..., 256],
    np.s_[3:, 1::2, ::5, 17:20],
    np.s_[:, :, 100:, ::97],
]


def field(dtype: str) -> np.ndarray:
    """Smooth but for some noise and some zeros, so that an extent has frames of each kind."""
    values = np.random.default_rng(0).standard_normal(SHAPE).cumsum(-1).round(1).astype(dtype)
    values[5:7] = noise(1, values[5:7].nbytes).view(dtype).reshape(values[5:7].shape)
    values[11] = np.zeros((), dtype)
    return values


def check(array, values):
    for index in THIN:
        assert array[index].tobytes() == values[index].tobytes(), index


@pytest.mark.parametrize("compress", ["true", "false"])
def test_they_move_few_bytes_and_stay_right_without_two_holders(start_pool, compress):
    stand_ins = start_pool(8, f"--set=compress={compress}")
    fields = {dtype: field(dtype) for dtype in ("f4", "f8", "S3")}
    for dtype, values in fields.items():
        array = stand_ins.connect(0).create(dtype, SHAPE, dtype)
        array[:] = values
        array[2, 1, 3:70] = values[2, 1, 3:70] = values[20, 0, 3:70]

    served = stand_ins.total("shards_served_bytes")
    assert stand_ins.connect(1).open("f8")[..., 9].tobytes() == fields["f8"][..., 9].tobytes()
    assert stand_ins.total("picked_bytes") > fields["f8"][..., 9].nbytes / 2
    assert stand_ins.total("shards_served_bytes") - served < fields["f8"].nbytes / 8
    for dtype, values in fields.items():
        check(stand_ins.connect(2).open(dtype), values)

    stand_ins.kill(0)
    stand_ins.signal(signal.SIGSTOP, 4)
    for dtype, values in fields.items():
        check(stand_ins.connect(3).open(dtype), values)
    stand_ins.signal(signal.SIGCONT, 4)
