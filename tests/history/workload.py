"""What a client does next: a seeded, skewed mix of transactions. No I/O."""

import random
from dataclasses import dataclass

from .layout import ARRAYS, Tile


@dataclass
class Walk:
    """Some patches of a view, each taken down its columns, a few at a time."""

    patches: list[Tile]
    width: int
    threads: int
    backwards: bool


@dataclass
class Step:
    """One declared range."""

    intent: str
    tile: Tile
    written: tuple[int, int] = (0, 0)  # The rows that it stores to, counted from its first.
    read_back: bool = False
    walk: Walk | None = None  # Otherwise it goes row by row.

    @property
    def locks(self) -> bool:
        return self.intent in ("write", "update")


@dataclass
class Plan:
    """One transaction."""

    steps: list[Step]
    views: bool = True  # Otherwise, copy calls.
    hints: dict | None = None
    passes: int = 1  # Over its read ranges.
    timeout_s: float | None = 3
    hold_s: float = 0  # Between the begin and the first access.
    late_s: float | None = None  # Reads its views again, this long after the end.
    abort: bool = False
    ask_after_s: float | None = None  # Asks for its outcome while the end call runs.
    die_after_s: float | None = None  # Kills the program while the end call runs.
    freeze_after_s: float | None = None  # Stops the program, this long after its first access.
    frozen_s: float = 0
    parts: list["Plan"] | None = None  # It is a batch, of these in turn, and has no steps.

    @property
    def writes(self) -> bool:
        return self.parts is not None or any(step.intent != "read" for step in self.steps)


def _skewed(draw: random.Random, count: int) -> int:
    """Half of the draws fall in the first eighth."""
    return int(count * draw.random() ** 3)


def _span(draw: random.Random, size: int, longest: int, step: int = 1) -> range:
    length = min(size, round(longest ** draw.random()))
    start = _skewed(draw, size - length + 1)
    return range(start, start + length, step)


def _rows(draw: random.Random, array: str, least: int, most: int) -> Tile:
    count = draw.randint(least, most)
    start = _skewed(draw, ARRAYS[array].rows - count + 1)
    return Tile.of_rows(array, start, start + count)


def _box(draw: random.Random, array: str, rows: int, columns: int, steps=(1, 1)) -> Tile:
    layout = ARRAYS[array]
    return Tile(
        array,
        _span(draw, layout.rows, rows, steps[0]),
        _span(draw, layout.columns, columns, steps[1]),
    )


_TILES = [
    (250, lambda draw: _box(draw, "bytes", 1, 4099)),
    (40, lambda draw: _box(draw, "bytes", 8, 200, (draw.randint(1, 2), draw.randint(1, 3)))),
    (100, lambda draw: _box(draw, "region", 4, 300_007)),
    (250, lambda draw: _box(draw, "grid", 64, 517)),
    (80, lambda draw: _box(draw, "grid", 64, 64, (draw.randint(1, 4), draw.randint(1, 5)))),
    (60, lambda draw: _box(draw, "field", 400, 600, (draw.randint(1, 7), 1))),
    (60, lambda draw: _rows(draw, "field", 1, 40)),  # Either side of erasure coding's 512 KiB.
    (30, lambda draw: _box(draw, "smooth", 100, 5003, (draw.randint(1, 3), 1))),
    (30, lambda draw: _rows(draw, "smooth", 1, 40)),
    (2, lambda draw: _rows(draw, "smooth", 100, 400)),
    (4, lambda draw: _rows(draw, "region", 2, 40)),
    (3, lambda draw: _rows(draw, "field", 100, 300)),
    (1, lambda draw: _rows(draw, "field", 500, 1100)),
]


def _tile(draw: random.Random) -> Tile:
    weights, makers = zip(*_TILES, strict=True)
    return draw.choices(makers, weights)[0](draw)


def _step(draw: random.Random, intent: str, tile: Tile) -> Step:
    if intent == "read":
        return Step(intent, tile)
    rows = len(tile.rows)
    first = draw.randrange(rows)
    written = (0, rows) if draw.random() < 0.7 else (first, draw.randint(first + 1, rows))
    return Step(intent, tile, written, read_back=intent != "append" and draw.random() < 0.15)


def _append(draw: random.Random) -> Step:
    rows = 15_000 if draw.random() < 0.003 else draw.randint(1, 30)
    return Step("append", Tile.of_rows("log", 0, rows), (0, rows))


def _writing_steps(draw: random.Random) -> list[Step]:
    steps: list[Step] = []
    for _ in range(draw.choice([1, 1, 1, 2, 2, 3, 5])):
        intents = ["write", "update", "read"] if steps else ["write", "update"]
        step = _step(draw, draw.choice(intents), _tile(draw))
        if not (step.locks and any(s.locks and s.tile.overlaps(step.tile) for s in steps)):
            steps.append(step)
    return steps + [_append(draw)] * (draw.random() < 0.1)


def _steps(draw: random.Random, log_rows: int) -> list[Step]:
    choice = draw.random()
    if choice < 0.43:
        return _writing_steps(draw)
    if choice < 0.50:
        return [_append(draw)]
    if choice < 0.51:
        intent = draw.choice(["read", "write", "update"])
        return [_step(draw, intent, _rows(draw, "scratch", 1, 30))]
    reads = [Step("read", _tile(draw)) for _ in range(draw.choice([1, 1, 2, 4]))]
    if choice < 0.57:  # Ranges of the log run to its end, wherever that is.
        reads.append(Step("read", Tile.of_rows("log", max(0, log_rows - 100), log_rows)))
    elif choice < 0.60:
        reads.append(Step("read", _rows(draw, "vault", 1, 20)))
    return reads


def mixed(draw: random.Random, log_rows: int) -> Plan:
    """The main load. The log is known to have at least `log_rows`."""

    def rarely(chance: float, least: float, most: float) -> float | None:
        return draw.uniform(least, most) if draw.random() < chance else None

    plan = Plan(_steps(draw, log_rows), views=draw.random() < 0.6)
    plan.hints = draw.choice([{}, {}, {"sweeps": 3}, {"pattern": "random"}])
    if all(step.intent == "read" for step in plan.steps):
        plan.hold_s = rarely(0.003, 2, 15) or 0
        plan.late_s = rarely(0.003, 2, 15) if plan.views else None
        return _maybe_frozen(draw, plan)
    plan.hold_s = rarely(0.005, 0.1, 2) or 0
    plan.late_s = rarely(0.02, 0, 0.5) if plan.views else None
    plan.abort = draw.random() < 0.08
    plan.ask_after_s = rarely(0.03, 0, 0.01)
    plan.die_after_s = rarely(0.004, 0, 0.01)
    return plan if plan.die_after_s is not None else _maybe_frozen(draw, plan)


def _maybe_frozen(draw: random.Random, plan: Plan) -> Plan:
    """Large transactions are frozen more often: they have memory that their node wants back."""
    elements = sum(len(step.tile.rows) * len(step.tile.columns) for step in plan.steps)
    if draw.random() < (0.05 if elements > 500_000 else 0.001):
        plan.freeze_after_s, plan.frozen_s = draw.uniform(0, 0.02), draw.choice([1, 1, 5, 11])
    return plan


def batch(draw: random.Random, log_rows: int) -> Plan:
    """A few transactions of the main load as one. Some are run twice, as a failed task is."""
    parts = [mixed(draw, log_rows) for _ in range(draw.randint(1, 4))]
    plan = Plan([], views=False, parts=parts + parts[:1] * (draw.random() < 0.3))
    plan.abort = draw.random() < 0.08
    plan.ask_after_s = draw.uniform(0, 0.01) if draw.random() < 0.05 else None
    plan.die_after_s = draw.uniform(0, 0.01) if draw.random() < 0.03 else None
    return plan


def of_snapshot(draw: random.Random, log_rows: int) -> Plan:
    """A read of a snapshot, whose log has `log_rows`."""
    log = Tile.of_rows("log", max(0, log_rows - 100), log_rows)
    tiles = [_tile(draw), _tile(draw), *[log] * (draw.random() < 0.2)]
    return Plan([Step("read", tile) for tile in tiles], views=draw.random() < 0.5)


def sweep(draw: random.Random) -> Plan:
    """Passes over more than a small cache holds, which is what the further tiers are used for."""
    if draw.random() < 0.3:
        source, target = _rows(draw, "field", 300, 900), _rows(draw, "smooth", 200, 512)
        steps = [Step("read", source), _step(draw, draw.choice(["write", "update"]), target)]
    else:
        tiles = [Tile.of_rows("smooth", 0, 512), _rows(draw, "field", 100, 1200)]
        steps = [Step("read", tile) for tile in tiles]
    return Plan(steps, views=draw.random() < 0.8, hints={"sweeps": 30}, passes=4)


def slab(draw: random.Random, node: int, nodes: int) -> Plan:
    """One rank's turn in a stencil."""
    rows = ARRAYS["slabs"].rows // nodes
    other = draw.randrange(nodes)
    own, read = (Tile.of_rows("slabs", rank * rows, (rank + 1) * rows) for rank in (node, other))
    plan = Plan([_step(draw, "write", own), Step("read", read)], views=draw.random() < 0.5)
    plan.abort = draw.random() < 0.1
    plan.late_s = draw.uniform(0, 1) if plan.views and draw.random() < 0.1 else None
    plan.die_after_s = draw.uniform(0, 0.05) if draw.random() < 0.02 else None
    return plan if plan.die_after_s is not None else _maybe_frozen(draw, plan)


def _inside(draw: random.Random, axis: range, longest: int) -> range:
    length = min(len(axis), round(longest ** draw.random()))
    start = draw.randint(axis.start, axis.stop - length)
    return range(start, start + length)


def _walked(draw: random.Random, intent: str, array: str) -> Step:
    """A view of more than a window holds, of which only columns, boxes or points are used."""
    rows = ARRAYS[array].rows
    tile = _rows(draw, array, rows // 2, rows)
    if draw.random() < 0.3:
        tile = tile._replace(columns=tile.columns[draw.randint(0, 999) : -draw.randint(1, 999)])
    threads, choice = draw.choice([1, 1, 2, 4, 8]), draw.random()
    if choice < 0.6:  # The threads' bands meet in the middle of pages.
        band = _inside(draw, tile.columns, 1_000_000 // len(tile.rows))
        share = -(-len(band) // threads)
        boxes = [(tile.rows, band[at : at + share]) for at in range(0, len(band), share)]
    else:
        count, height, width = (12, len(tile.rows), 3000) if choice < 0.8 else (60, 2, 600)
        boxes = [
            (_inside(draw, tile.rows, height), _inside(draw, tile.columns, width))
            for _ in range(count)
        ]
    patches = [Tile(array, *box) for box in boxes]
    walk = Walk(patches, draw.choice([1, 8, 100, 700]), threads, draw.random() < 0.2)
    return Step(intent, tile, (0, len(tile.rows)), draw.random() < 0.4, walk)


def _ocean_tile(draw: random.Random, halo: int = 0) -> Tile:
    """One of the tiles, each of over a MiB, that one of two models would cut the ocean into."""
    layout, axes = ARRAYS["ocean"], []
    for size, count in zip(layout[:2], draw.choice([(4, 8), (4, 8), (3, 11)]), strict=True):
        at = _skewed(draw, count)
        axes.append(
            range(size)[max(0, at * size // count - halo) : (at + 1) * size // count + halo]
        )
    return Tile("ocean", *axes)


def _crosswise(draw: random.Random) -> Plan:
    choice = draw.random()
    if choice < 0.4:
        intent = draw.choice(["write", "write", "update"])
        halo = Step("read", _ocean_tile(draw, draw.randint(0, 5)))
        plan = Plan([_step(draw, intent, _ocean_tile(draw)), halo], views=draw.random() < 0.6)
    elif choice < 0.5:  # Whatever a walk has spoilt beside its patches shows here.
        array = draw.choice(["wide", "ocean"])
        plan = Plan([_step(draw, draw.choice(["read"] * 3 + ["write"]), _rows(draw, array, 8, 30))])
    else:
        arrays = draw.sample(["wide", "ocean"], 2)[: draw.randint(1, 2)]
        intents = draw.choices(["read", "update", "write"], [10, 9, 1], k=len(arrays))
        plan = Plan([_walked(draw, *each) for each in zip(intents, arrays, strict=True)])
    plan.abort = plan.writes and draw.random() < 0.08
    plan.late_s = draw.uniform(0, 1) if plan.views and draw.random() < 0.1 else None
    plan.die_after_s = draw.uniform(0, 0.03) if plan.writes and draw.random() < 0.02 else None
    return (
        plan if plan.die_after_s is not None or draw.random() < 0.7 else _maybe_frozen(draw, plan)
    )


def crosswise(draw: random.Random) -> Plan:
    """Goes across the grain: walks down columns, and large tiles with halos. Some are batches."""
    if draw.random() < 0.1:
        return Plan([], views=False, parts=[_crosswise(draw) for _ in range(draw.randint(1, 3))])
    return _crosswise(draw)


def pulse(node: int) -> Plan:
    """A commit that waits for no lock: gaps between these are the pool's stalls."""
    return Plan([Step("update", Tile.of_rows("pulse", node, node + 1), (0, 1))], views=False)


def ring(node: int, nodes: int) -> Plan:
    """Holds locks that both neighbours want, so that nodes die with waiters behind them."""
    cells = sorted({node, (node + 1) % nodes})
    steps = [Step("update", Tile.of_rows("ring", cell, cell + 1), (0, 1)) for cell in cells]
    return Plan(steps, views=False, timeout_s=None, hold_s=0.15)
