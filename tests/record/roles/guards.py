"""What guards a saved array's values, as docs/security.md has it."""

from dataclasses import dataclass, field


@dataclass
class Guards:
    """Arrays by id. Nothing passes from one to the array that replaces it."""

    modes: dict[int, int] = field(default_factory=dict)
    """The last of each."""
    kept: dict[tuple[str, int], int] = field(default_factory=dict)
    """By snapshot and array, the bits that it has had at every change since."""

    def allowed(self, label: str, id: int) -> int:
        """The bits that a restore from this snapshot may give."""
        return self.modes[id] & self.kept.get((label, id), 0o777)

    def note_saved(self, label: str, ids: list[int]) -> None:
        self.kept |= {(label, id): 0o777 for id in ids}

    def note_change(self, id: int) -> None:
        for label, saved in self.kept:
            if saved == id:
                self.kept[label, saved] &= self.modes[id]
