"""What the CF conventions make of a variable's attributes. No I/O.

The lists follow the conventions' appendices A (attributes), F (grid mappings) and K (meshes). An
attribute that is in none, such as `history` or `long_name`, says nothing of what a value means.
"""

import re
from collections.abc import Callable, Iterable, Mapping
from typing import Any

import numpy as np

Attrs = Mapping[Any, Any]

MARKS = ("_FillValue", "missing_value")
LIMITS = ("valid_range", "valid_min", "valid_max")
PACKING = ("scale_factor", "add_offset")
CODING = (*MARKS, *LIMITS, *PACKING, "_Unsigned", "_Encoding", "dtype")
"""How raw values stand for values. The last three are netCDF's and xarray's, not CF's."""

BOUNDS = ("bounds", "climatology")
HOLDING_POSITIONS = ("compress", "instance_dimension", "sample_dimension")
"""Their variable holds positions along, or counts of, the dimensions that they name."""
NAMING_POSITIONS = (
    *("node_count", "part_node_count", "location_index_set", "boundary_node_connectivity"),
    *(f"edge_{to}_connectivity" for to in ("node", "face")),
    *(f"face_{to}_connectivity" for to in ("node", "edge", "face")),
    *(f"volume_{to}_connectivity" for to in ("node", "edge", "face", "volume")),
)
"""The variables that they name hold positions or counts."""
NAMING_LABELS = (
    *("coordinates", *BOUNDS, "grid_mapping", "formula_terms", "cell_measures"),
    *("geometry", "node_coordinates", "nodes", "interior_ring", "coordinate_interpolation"),
    *("mesh", "edge_coordinates", "face_coordinates", "volume_coordinates", "volume_shape_type"),
    *NAMING_POSITIONS,
)
"""They name the variables that say where and when their own variable's values lie."""
NAMING_FIELDS = ("formula_terms", "cell_measures")
"""What these name, such as a surface pressure, may also be a field in its own right."""
NAMING_VARIABLES = (*NAMING_LABELS, "ancillary_variables")

PROJECTION = (
    *("grid_mapping_name", "crs_wkt", "towgs84", "false_easting", "false_northing"),
    *("earth_radius", "semi_major_axis", "semi_minor_axis", "inverse_flattening"),
    *("grid_north_pole_latitude", "grid_north_pole_longitude", "north_pole_grid_longitude"),
    *("latitude_of_projection_origin", "longitude_of_projection_origin", "standard_parallel"),
    *("longitude_of_central_meridian", "longitude_of_prime_meridian", "azimuth_of_central_line"),
    *("scale_factor_at_central_meridian", "scale_factor_at_projection_origin"),
    *("straight_vertical_longitude_from_pole", "perspective_point_height"),
    *("fixed_angle_axis", "sweep_angle_axis", "indexing_scheme", "refinement_level"),
    *("geographic_crs_name", "projected_crs_name", "horizontal_datum_name", "geoid_name"),
    *("geopotential_datum_name", "prime_meridian_name", "reference_ellipsoid_name"),
)
"""Those of a grid mapping variable, whose own value means nothing."""
MEANING = (
    *("units", "units_metadata", "calendar", "month_lengths", "leap_year", "leap_month"),
    *("standard_name", "computed_standard_name", "standard_error_multiplier", "cell_methods"),
    *("axis", "positive", "formula_terms", "grid_mapping", "cf_role"),
    *("flag_values", "flag_masks", "flag_meanings", *HOLDING_POSITIONS),
    *("geometry", "geometry_type", "mesh", "location", "location_index_set", "start_index"),
    *PROJECTION,
)
"""What a decoded value stands for."""

_CALENDARS = {"gregorian": "standard", "365_day": "noleap", "366_day": "all_leap"}
_DEGREES = re.compile(r"degrees?_?(?:(N)|(n)orth|(E)|(e)ast)")
"""The spellings of the units of latitude and longitude."""
_DURATION = re.compile(
    r"(nanosecond|microsecond|millisecond|msec|second|sec|minute|min|hour|hr|day|week|month|year)s?"
    r"|common_years?|ms|[shd]",
    re.IGNORECASE,
)
_WORD = re.compile(r"([^\s:]+)(:?)")


def named(attrs: Attrs, keys: Iterable[str] = NAMING_LABELS) -> list[str]:
    """The variables that these attributes name, each as it is written: a name, or a path."""
    return [
        word[1]
        for key in keys
        if isinstance(text := _as_text(attrs.get(key)), str)
        for word in _WORD.finditer(text)
        if _is_a_variable(key, word)
    ]


def renamed(attrs: Attrs, rename: Callable[[str], str]) -> dict[Any, Any]:
    """The same attributes, with each variable that they name called something else."""

    def text(key: str) -> str:
        return _WORD.sub(
            lambda word: rename(word[1]) + word[2] if _is_a_variable(key, word) else word[0],
            attrs[key],
        )

    keys = (key for key in NAMING_VARIABLES if isinstance(attrs.get(key), str))
    return {**attrs, **{key: text(key) for key in keys}}


def conflict(one: Attrs, other: Attrs, keys: Iterable[str] = MEANING) -> str | None:
    """The first of `keys` that both have, and in which they say different things."""
    return difference(one, other, (key for key in keys if key in one and key in other))


def difference(one: Attrs, other: Attrs, keys: Iterable[str] = MEANING) -> str | None:
    """Like `conflict`, but one that only one of them has counts too."""
    for key in keys:
        if key == "location" and not ("mesh" in one or "mesh" in other):
            continue  # Outside UGRID it is free text.
        if not _is_same(_spelled(key, one.get(key)), _spelled(key, other.get(key)), key):
            return key
    return None


def is_duration(units: str) -> bool:
    """Whether these are units of time that name no date."""
    return bool(_DURATION.fullmatch(units.strip()))


def units_and_calendar(bounds: Mapping[str, Any], coordinate: Mapping[str, Any]) -> dict[str, Any]:
    """Those that apply to bounds, from their own attributes and their coordinate's.

    The bounds of times are times. So if their own units name no date, like the plain `days` of
    FMS's models, they count from their coordinate's.
    """
    given = {**coordinate, **bounds}
    found: dict[str, Any] = {key: given[key] for key in ("units", "calendar") if key in given}
    _, since, date = str(coordinate.get("units")).partition(" since ")
    if since and " since " not in (own := str(found["units"]).strip()):
        found["units"] = f"{own} since {date}" if is_duration(own) else coordinate["units"]
    return found


def _is_a_variable(key: str, word: re.Match[str]) -> bool:
    """In `area: cell_area` the first word is a key, but in `crs: x y` it is a variable."""
    return not word[2] or key in ("grid_mapping", "coordinate_interpolation")


def as_netcdf_gives(attrs: Attrs) -> dict[Any, Any]:
    """The attributes, with those that decode a variable as text or as one number.

    h5py gives them as bytes and as arrays of one, which xarray would ignore or misapply.
    """
    keys = ("_Unsigned", "_Encoding", "units", "calendar", *PACKING, *NAMING_VARIABLES)
    return {key: _as_text(value) if key in keys else value for key, value in attrs.items()}


def _as_text(value: Any) -> Any:
    """HDF5 and Zarr may give text as bytes, or as a list of one."""
    if isinstance(value, list | tuple) and len(value) == 1:
        value = value[0]
    elif isinstance(value, np.ndarray) and value.size == 1:
        value = value.flat[0]
    return value.decode(errors="surrogateescape") if isinstance(value, bytes) else value


def _spelled(key: str, value: Any) -> Any:
    """One spelling for all those that mean the same."""
    value = _as_text(value)
    if key == "units" and isinstance(value, int | float | np.integer | np.floating):
        return f"{value:g}"
    if not isinstance(value, str):
        return value
    if key == "cell_methods":  # What is in brackets only describes the original data.
        value = re.sub(r"\([^)]*\)", " ", value).replace(":", ": ")
    value = " ".join(value.split())
    if key == "units" and (degrees := _DEGREES.fullmatch(value)):
        return f"degrees_{''.join(degrees.groups('')).upper()}"
    if key in ("calendar", "positive", "axis"):
        return _CALENDARS.get(value.lower(), value.lower())
    return value


def _is_same(one: Any, other: Any, key: str) -> bool:
    if one is None or other is None:
        return one is other
    try:
        ours, theirs = np.ravel(one), np.ravel(other)
    except ValueError:  # Lists of unequal lists.
        return repr(one) == repr(other)
    if ours.shape != theirs.shape or not {ours.dtype.kind, theirs.dtype.kind} <= set("iufc"):
        return repr(ours.tolist()) == repr(theirs.tolist())
    if key in PROJECTION:  # Files give the same parameter in either precision.
        ours, theirs = ours.astype("f4"), theirs.astype("f4")
    return np.array_equal(ours, theirs, equal_nan=True)
