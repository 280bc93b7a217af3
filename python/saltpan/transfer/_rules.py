"""What the user has said about how files are to be joined, and what may be let pass."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from saltpan._advice import option
from saltpan.transfer._editing import Naming

ORDER = "order"
"""In place of a key: files follow each other, whatever their labels."""


class Key(NamedTuple):
    """The variable that tells one step of a dimension from another."""

    name: str
    """Its name, or its path."""
    format: str | None = None
    """That of `strptime`, for dates in text."""

    def is_at(self, path: str) -> bool:
        """Whether it is the variable with this path."""
        return self.name in (path, f"/{path}", path.rpartition("/")[2])


@dataclass(frozen=True)
class Rules:
    """`import_files` describes each."""

    along: tuple[str, ...] = ()
    by: Mapping[str, str] = field(default_factory=dict)
    from_name: Mapping[str, str] = field(default_factory=dict)
    name_format: Mapping[str, str] = field(default_factory=dict)
    append: bool = False
    start: int | None = None
    stack: tuple[str, ...] = ()
    recode: tuple[str, ...] = ()
    lossy: tuple[str, ...] = ()
    overlap: str | None = None
    allow_repeats: bool = False
    allow_gaps: bool = False

    def __post_init__(self) -> None:
        for dim in (each for each in self.along if self.along.count(each) > 1):
            raise ValueError(f"{option('--along', dim)} is given twice; name each dimension once")
        for flag, dims in {"--by": self.by, "--from-name": self.from_name}.items():
            for dim in dims.keys() - {*self.along}:
                raise ValueError(
                    f"`{flag}` places files along {dim!r}, so add {option('--along', dim)}"
                )
        for dim in self.name_format.keys() - self.from_name.keys():
            raise ValueError(
                f"`--name-format` reads what {option('--from-name', f'{dim}=')} finds, so add that"
            )
        if self.start is not None and not (self.append and self.along):
            raise ValueError(
                "`--start` says where an append is to start, so it needs `--append` and `--along`"
            )
        if self.overlap not in (None, "first", "last"):
            raise ValueError(f"`--overlap` takes `first` or `last`, not {self.overlap!r}")
        if self.stack and not self.along:
            raise ValueError("`--stack` needs a dimension to give, such as `--along time`")

    def key(self, dim: str) -> Key:
        """What `by` names, or else the dimension's coordinate."""
        if (given := self.by.get(dim, ORDER)) == ORDER:
            return Key(dim)
        name, _, format = given.partition(":")
        return Key(name, format or None)

    def naming(self, dim: str) -> Naming | None:
        """How the files' paths place them along a dimension, if they do."""
        pattern = self.from_name.get(dim)
        return None if pattern is None else Naming(dim, pattern, self.name_format.get(dim))

    def by_flag(self, dim: str, key: str) -> str:
        """The option that gives a dimension this key, for a message."""
        return option("--by", f"{f'{dim}=' * (len(self.along) > 1)}{key}")
