"""What the user has said about how files are to be joined, and what may be let pass."""

from collections.abc import Mapping
from dataclasses import dataclass, field


@dataclass(frozen=True)
class Rules:
    """`import_files` describes each."""

    along: tuple[str, ...] = ()
    append: bool = False
    from_name: Mapping[str, str] = field(default_factory=dict)
    stack: tuple[str, ...] = ()
    recode: tuple[str, ...] = ()
    lossy: tuple[str, ...] = ()
    overlap: str | None = None
    allow_repeats: bool = False
    allow_gaps: bool = False

    def __post_init__(self) -> None:
        for dim in (each for each in self.along if self.along.count(each) > 1):
            raise ValueError(f"`--along {dim}` is given twice; name each dimension once")
        for dim in self.from_name.keys() - {*self.along}:
            raise ValueError(f"`--from-name` places files along {dim!r}, so add `--along {dim}`")
        if self.overlap not in (None, "first", "last"):
            raise ValueError(f"`--overlap` takes `first` or `last`, not {self.overlap!r}")
        if self.stack and not self.along:
            raise ValueError("`--stack` needs a dimension to give, such as `--along time`")
