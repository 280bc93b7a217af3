"""Owners and modes. The directory checks them; this only chooses them, and guards the caller."""

import contextlib
import functools
import operator
import os
from collections.abc import Sequence

from saltpan import _native
from saltpan._client import Client
from saltpan.errors import PermissionDenied

READ, WRITE = 0o4, 0o2
STICKY = 0o1000
"""In a group with this bit, a folder, users may remove only their own children, as in `/tmp`."""

Info = _native.ArrayInfo | _native.GroupInfo


def operators(pool: Client) -> set[int]:
    """Root, and the user who runs the node."""
    with contextlib.suppress(OSError):  # The node has stopped, which the next call will report.
        return {0, os.stat(pool._connection().socket).st_uid}
    return {0}


def is_operator(pool: Client) -> bool:
    """Whether the caller is one."""
    return os.geteuid() in operators(pool)


def checked_mode(mode: int, most: int = 0o777) -> int:
    """Raises `ValueError` unless it has only permission bits."""
    if not 0 <= operator.index(mode) <= most:
        raise ValueError(f"a mode is from 0o000 to {most:#o}, not {mode:#o}; write it in octal")
    return operator.index(mode)


def like(pool: Client, models: Sequence[_native.ArrayInfo]) -> dict[str, int | None]:
    """The `owner`, `group` and `mode` that open an array to nobody to whom a model is closed.

    An operator gives it to the models' owner. Others' models never open it to the world further
    than the umask would, nor to a Unix group unless they are shared with the caller through it.
    """
    owners, groups = {it.owner for it in models}, {it.group for it in models}
    mode = functools.reduce(operator.and_, (it.mode for it in models)) | 0o600 * (len(models) > 1)
    is_acting = is_operator(pool)
    owner = models[0].owner if is_acting and len(owners) == 1 else None
    group = models[0].group if len(groups) == 1 and (is_acting or groups <= _groups()) else None
    if owner is not None:
        check_recipient(pool, models[0])
    elif os.geteuid() not in owners:
        usual = _native.default_mode()
        if any(map(_is_shared_with_caller, models)):
            usual |= 0o070
        elif group != os.getegid():
            usual = _group_as_world(usual)
        mode &= 0o700 | usual
    return {
        "owner": owner,
        "group": group,
        "mode": _group_as_world(mode) if group is None else mode,
    }


def no_more_open(
    access: dict[str, int | None],
    parent: _native.GroupInfo | None,
    others: Sequence[_native.ArrayInfo],
) -> dict[str, int | None]:
    """A new array's `access`, closed to all to whom one of `others` is. If empty, it inherits."""
    closed = [each for each in others if not each.mode & READ]
    if not closed or parent is None:
        return access
    is_shared = parent.mode & 0o022 and not parent.mode & STICKY
    inherited = 0o600 | parent.mode & (0o060 if is_shared else _native.default_mode())
    mode = access.get("mode") or inherited
    group = access.get("group", parent.group if parent.group in _groups() else None)
    is_for_group = all(each.group == group and each.mode >> 3 & READ for each in closed)
    return access | {"mode": mode & (0o660 if is_for_group else 0o600)}


def passes_on_its_access(group: _native.GroupInfo, arrays: Sequence[_native.ArrayInfo]) -> bool:
    """Whether a group is shared, and none of these arrays has been closed or shared otherwise.

    It passes nothing on to the world against the umask. The caller's own arrays may.
    """
    is_withheld = group.mode & READ & ~_native.default_mode()
    if is_withheld and any(each.owner == os.geteuid() for each in arrays):
        return False

    def follows(array: _native.ArrayInfo) -> bool:
        is_public = array.mode & READ and not array.mode >> 3 & WRITE
        return not group.mode & 0o044 & ~array.mode and bool(
            array.group == group.group or is_public
        )

    return bool(group.mode & 0o022) and not group.mode & STICKY and all(map(follows, arrays))


def is_a_strangers(pool: Client, node: Info) -> bool:
    """Whether it is neither the caller's, nor an operator's, nor shared with a group of theirs."""
    return not (node.owner in {os.geteuid(), *operators(pool)} or _is_shared_with_caller(node))


def check_recipient(pool: Client, node: Info) -> None:
    """Raises if values that the umask keeps private would go to a user who is no colleague.

    This is for writes that would also succeed under a free name, which anyone can take first.
    """
    is_private = not _native.default_mode() & READ
    if is_private and is_a_strangers(pool, node):
        raise PermissionDenied(
            f"{node.name!r} belongs to uid {node.owner}, and your umask keeps what you write "
            "from others; use another name, or `umask 022` if it is meant for them"
        )


def check_may_add(pool: Client, group: _native.GroupInfo) -> None:
    """Raises what the directory would at the commit, before hours are spent on the values."""
    shift = 6 if group.owner == os.geteuid() else 3 if group.group in _groups() else 0
    if not (group.mode >> shift & WRITE or is_operator(pool)):
        raise PermissionDenied(
            f"{group.name!r} belongs to uid {group.owner}, and you may not add to it; "
            "use a name of your own, or ask them to share it with `saltpan chmod`"
        )


def _is_shared_with_caller(node: Info) -> bool:
    return bool(node.mode >> 3 & WRITE) and node.group in _groups()


def _group_as_world(mode: int) -> int:
    """The same mode, but that its Unix group may do no more than anyone."""
    return mode & (0o707 | mode << 3)


def _groups() -> set[int]:
    return {os.getegid(), *os.getgroups()}
