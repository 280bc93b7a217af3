"""Which array guards a saved one's values, as docs/security.md has it."""

from dataclasses import dataclass, field


@dataclass
class Lineages:
    """Arrays by id. To its users, an array and all that it has replaced are one."""

    modes: dict[int, int] = field(default_factory=dict)
    """The last of each."""
    heirs: dict[int, int] = field(default_factory=dict)
    """What stands for each that has gone."""
    sources: dict[int, int] = field(default_factory=dict)
    """Of each restored copy whose source lives on beside it, oldest first."""
    kept: dict[tuple[str, int], int] = field(default_factory=dict)
    """By snapshot and array, the bits that it has had at every change since."""

    def last_heir(self, id: int) -> int:
        while id in self.heirs:
            id = self.heirs[id]
        return id

    def allowed(self, label: str, id: int) -> int:
        """The bits that a restore from this snapshot may give."""
        return self.modes[self.last_heir(id)] & self.kept.get((label, id), 0o777)

    def note_saved(self, label: str, ids: list[int]) -> None:
        self.kept |= {(label, id): 0o777 for id in ids}

    def note_change(self, id: int) -> None:
        for label, saved in self.kept:
            if self.last_heir(saved) == id:
                self.kept[label, saved] &= self.modes[id]

    def note_step(
        self, before: dict[str, int], after: dict[str, int], restored: dict[int, int]
    ) -> None:
        """`restored` has the source of each array that the step has made."""
        for copy, source in restored.items():
            if (last := self.last_heir(source)) in before.values():
                self.sources[copy] = source
            else:
                self.note_change(last)
                self.heirs[last] = copy
        for name, id in before.items():
            if id not in after.values():
                self._hand_on(id, after.get(name), restored if name in after else after.values())

    def _hand_on(self, id: int, namesake: int | None, candidates) -> None:
        """Each source goes to its newest copy, and the rest follow, or go to the `namesake`."""
        self.note_change(id)
        copies = {
            source: copy
            for copy, source in self.sources.items()
            if copy in candidates and self.last_heir(source) == id
        }
        if heir := [namesake, *copies.values()][-1]:
            self.heirs[id] = heir
            if id in self.sources and heir not in self.sources:
                self.sources[heir] = self.sources[id]
        for source, copy in copies.items():
            self.heirs[source] = copy
            del self.sources[copy]
