"""neap-flood reads the values, positions and times that ecCodes reads from a GRIB file, or refuses the file."""

import importlib
import itertools
import random
import sys

import numpy
import pytest
from osgeo import gdal

from commands import run_command
from flood_files import measure_rain_mm, parse_system, project_point, unproject_point

# Debian's ecmwflibs, which eccodes imports if it can, sets PROJ_LIB to a directory that does not exist.
sys.modules["ecmwflibs"] = None
eccodes = importlib.import_module("eccodes")

SIZE = {"Ni": 12, "Nj": 9}
REGULAR = SIZE | {
    "latitudeOfFirstGridPointInDegrees": 52.0,
    "latitudeOfLastGridPointInDegrees": 48.0,
    "longitudeOfFirstGridPointInDegrees": 359.0,
    "longitudeOfLastGridPointInDegrees": 10.0,
    "iDirectionIncrementInDegrees": 1.0,
    "jDirectionIncrementInDegrees": 0.5,
}
NORTHWARD = {"latitudeOfFirstGridPointInDegrees": 48.0, "latitudeOfLastGridPointInDegrees": 52.0, "scanningMode": 64}
ROTATED = {"latitudeOfSouthernPoleInDegrees": -70.0, "longitudeOfSouthernPoleInDegrees": 15.0}
PROJECTED = SIZE | {
    "latitudeOfFirstGridPointInDegrees": 50.0,
    "longitudeOfFirstGridPointInDegrees": 9.0,
    "DxInMetres": 9000,
    "DyInMetres": 7000,
    "scanningMode": 64,
}
CONE = {"LoVInDegrees": 350.0, "Latin1InDegrees": 40.0, "Latin2InDegrees": 55.0}
POLAR = {"gridType": "polar_stereographic"} | PROJECTED | {"orientationOfTheGridInDegrees": 20.0}
SOUTH_POLAR = POLAR | {"projectionCentreFlag": 128, "latitudeOfFirstGridPointInDegrees": -50.0}
GRIDS = {
    "regular": REGULAR,
    "northward": REGULAR | NORTHWARD,
    "columns": REGULAR | {"scanningMode": 32},
    "northward_columns": REGULAR | NORTHWARD | {"scanningMode": 96},
    "rotated": {"gridType": "rotated_ll"} | REGULAR | ROTATED,
    "gaussian": {},
    "lambert": {"gridType": "lambert"} | PROJECTED | CONE,
}
GRID_CASES = {f"{name}_{edition}": (edition, GRIDS[name]) for name, edition in itertools.product(GRIDS, (1, 2))} | {
    "no_increments_1": (
        1,
        REGULAR | {"ijDirectionIncrementGiven": 0, "iDirectionIncrement": 65535, "jDirectionIncrement": 65535},
    ),
    # ecCodes 2.28 spaces the rows of a Mercator grid like its columns.
    "mercator_1": (1, {"dataRepresentationType": 1} | PROJECTED | {"DyInMetres": 9000, "LaDInDegrees": 30.0}),
    "mercator_date_line_1": (
        1,
        {"dataRepresentationType": 1}
        | PROJECTED
        | {"DyInMetres": 9000, "LaDInDegrees": 30.0, "longitudeOfFirstGridPointInDegrees": 179.8},
    ),
    "polar_1": (1, POLAR),
    "polar_2": (2, POLAR | {"LaDInDegrees": 70.0}),
    "south_polar_2": (2, SOUTH_POLAR | {"LaDInDegrees": -70.0}),
}


def make_total_keys(edition, start_h=0, end_h=4):
    if edition == 1:
        return {"table2Version": 2, "indicatorOfParameter": 61, "timeRangeIndicator": 4, "P1": start_h, "P2": end_h}
    return {
        "productDefinitionTemplateNumber": 8,
        "parameterCategory": 1,
        "parameterNumber": 8,
        "typeOfStatisticalProcessing": 1,
        "stepRange": f"{start_h}-{end_h}",
    }


def encode_message(edition, keys=None, grid=REGULAR, values=None):
    """By default it has seeded totals over the forecast's four hours. An empty `grid` is a global Gaussian one."""
    handle = eccodes.codes_grib_new_from_samples(f"regular_{'ll' if grid else 'gg'}_sfc_grib{edition}")
    common = {"deleteLocalDefinition": 1, "centre": 7, "dataDate": 20270113, "dataTime": 0, "bitsPerValue": 16}
    for key, value in (common | grid | make_total_keys(edition) | (keys or {})).items():
        eccodes.codes_set(handle, key, value)
    count = eccodes.codes_get(handle, "Ni") * eccodes.codes_get(handle, "Nj")
    values = numpy.random.default_rng(1).uniform(1, 100, count) if values is None else numpy.resize(values, count)
    eccodes.codes_set_values(handle, values.astype(float))
    message = eccodes.codes_get_message(handle)
    eccodes.codes_release(handle)
    return message


def repack_message(directory, message, packing):
    """ecCodes aborts if PNG packing does not compress the values."""
    (directory / "simple.grib").write_bytes(message)
    run_command("grib_set", "-r", "-s", f"packingType={packing}", directory / "simple.grib", directory / "packed.grib")
    return (directory / "packed.grib").read_bytes()


def decode_points(message):
    """Returns rows of longitude, latitude and value."""
    handle = eccodes.codes_new_from_message(message)
    columns = [eccodes.codes_get_array(handle, key) for key in ("longitudes", "latitudes", "values")]
    eccodes.codes_release(handle)
    return numpy.transpose(columns)


def measure_files(directory, contents, settings="", points=((9, 50),)):
    for index, content in enumerate(contents):
        (directory / f"{index}.grib").write_bytes(content)
    return measure_rain_mm(
        directory, f"file = {[f'{index}.grib' for index in range(len(contents))]}\n{settings}", points
    )


def assert_rain_at_points(directory, message, points):
    points = numpy.array([points[0], points[-1], *random.Random(1).sample(list(points), 8)])
    assert measure_files(directory, [message], points=points[:, :2]) == pytest.approx(list(points[:, 2]), abs=0.02)


@pytest.mark.parametrize("name", GRID_CASES)
def test_positions_equal_those_of_eccodes(tmp_path, name):
    edition, grid = GRID_CASES[name]
    message = encode_message(edition, grid=grid)
    points = decode_points(message)
    if not grid:
        points[:, 1] += numpy.random.default_rng(1).choice([-1.35, 1.35], len(points))
    assert_rain_at_points(tmp_path, message, points)


@pytest.mark.parametrize("edition, mode", [*itertools.product((1, 2), (0, 32, 96)), (2, 16), (2, 80)])
def test_projected_grid_starts_at_its_first_point(tmp_path, edition, mode):
    """ecCodes 2.28 ignores the scanning mode of a Lambert grid, so the positions follow the WMO's flag table 3.4."""
    message = encode_message(edition, grid=GRIDS["lambert"])
    points = decode_points(message)
    handle = eccodes.codes_new_from_message(message)
    offset = eccodes.codes_get(handle, f"offsetSection{edition + 1}") + (27 if edition == 1 else 64)
    system = f"+proj=lcc +lon_0=-10 +lat_1=40 +lat_2=55 +R={eccodes.codes_get(handle, 'radius')}"
    x, y = project_point(system)
    for index, point in enumerate(points):
        row, column = divmod(index, 9)[::-1] if mode & 32 else divmod(index, 12)
        column = 11 - column if mode & 16 and row % 2 else column
        point[:2] = unproject_point(system, x + 9000 * column, y + (7000 if mode & 64 else -7000) * row)
    assert_rain_at_points(tmp_path, message[:offset] + bytes([mode]) + message[offset + 1 :], points)


@pytest.mark.parametrize(
    "projection, options",
    [
        ("merc +lat_ts=30", ["DATA_ENCODING=COMPLEX_PACKING"]),
        ("tmerc +lon_0=3 +k=0.99 +x_0=1e5", ["DATA_ENCODING=COMPLEX_PACKING", "SPATIAL_DIFFERENCING_ORDER=1"]),
        ("aea +lat_1=40 +lat_2=60 +lon_0=20", ["DATA_ENCODING=COMPLEX_PACKING", "SPATIAL_DIFFERENCING_ORDER=2"]),
        ("laea +lat_0=52 +lon_0=20", ["DATA_ENCODING=COMPLEX_PACKING"]),
    ],
)
def test_projections_and_complex_packings_of_gdal_are_read(tmp_path, projection, options):
    system = f"+proj={projection} +datum=WGS84"
    x, y = project_point(system)
    values = numpy.random.default_rng(1).integers(1, 100, (9, 12))
    values[4, 4] = 500
    source = gdal.GetDriverByName("MEM").Create("", 12, 9, 1, gdal.GDT_Float32)
    source.SetGeoTransform([x - 500, 1000, 0, y + 500, 0, -1000])
    source.SetSpatialRef(parse_system(system))
    source.WriteArray(values)
    source.GetRasterBand(1).SetNoDataValue(500)
    product = "PDS_TEMPLATE_ASSEMBLED_VALUES=1 8 2 0 0 0 0 1 0 1 0 0 255 0 0 2027 1 13 4 0 0 1 0 1 2 1 4 255 0"
    options = [*options, "DISCIPLINE=0", "IDS=MASTER_TABLE=2 REF_TIME=2027-01-13T00:00:00Z", "PDS_PDTN=8", product]
    gdal.Translate(str(tmp_path / "source.grib"), source, format="GRIB", creationOptions=options)
    message = (tmp_path / "source.grib").read_bytes()
    points = [
        (*unproject_point(system, x + 1000 * column, y - 1000 * row), value)
        for (row, column), value in numpy.ndenumerate(values)
    ]
    assert "the value is missing" in measure_files(tmp_path, [message], points=[points.pop(4 * 12 + 4)[:2]])[0]
    assert_rain_at_points(tmp_path, message, points)


@pytest.mark.parametrize("has_bitmap", [False, True])
@pytest.mark.parametrize(
    "edition, packing, bit_count",
    [
        *((1, "grid_simple", count) for count in (1, 11, 24, 32)),
        *((2, "grid_simple", count) for count in (1, 11, 24, 31)),
        *((2, "grid_png", count) for count in (8, 16, 24)),
        *((2, "grid_jpeg", count) for count in (7, 16)),
        (2, "grid_ieee", 32),
    ],
)
def test_values_equal_those_of_eccodes(tmp_path, edition, packing, bit_count, has_bitmap):
    values = numpy.random.default_rng(bit_count).uniform(1, 100, 108)
    values[50] = 9999 if has_bitmap else 0
    keys = {"bitsPerValue": bit_count, "bitmapPresent": int(has_bitmap)}
    message = repack_message(tmp_path, encode_message(edition, keys, {}, values), packing)
    points = decode_points(message)
    assert_rain_at_points(tmp_path, message, points[points[:, 2] != 9999])
    (result,) = measure_files(tmp_path, [message], points=[points[50, :2]])
    assert "the value is missing" in result if has_bitmap else result == 0


@pytest.mark.parametrize(
    "edition, arguments, expected_text",
    [
        (2, {"keys": {"bitsPerValue": 32}}, "packing with 32 bits"),
        (1, {"values": 55, "keys": {"decimalScaleFactor": 2}}, "decoders read it as 55 or 0.55"),
        (2, {"values": 55, "keys": {"decimalScaleFactor": 2}}, "decoders read it as 55 or 0.55"),
        (1, {"keys": {"timeRangeIndicator": 5}}, "time range indicator 5"),
        (2, {"keys": {"productDefinitionTemplateNumber": 9}}, "product template 4.9"),
        (2, {"keys": {"productDefinitionTemplateNumber": 12, "derivedForecast": 4}}, "is a spread"),
        (2, {"keys": {"hourOfEndOfOverallTimeInterval": 8}}, "its start and length give"),
        (1, {"grid": SOUTH_POLAR}, "hemisphere of its pole"),
        (2, {"grid": GRIDS["rotated"] | {"angleOfRotationInDegrees": 30.0}}, "angle of rotation"),
        (2, {"grid": REGULAR | {"scanningMode": 64}}, "first and last latitude contradict"),
        (1, {"grid": REGULAR | {"iDirectionIncrementInDegrees": 2.0}}, "first and last longitude contradict"),
        (2, {"grid": REGULAR | {"scanningMode": 8}}, "scanning mode 8"),
    ],
)
def test_unsupported_or_ambiguous_message_is_refused(tmp_path, edition, arguments, expected_text):
    assert expected_text in str(measure_files(tmp_path, [encode_message(edition, **arguments)]))


@pytest.mark.parametrize(
    "edition, packing",
    [(1, "second_order"), (1, "ieee"), (2, "second_order"), (2, "ccsds"), (2, "simple_log_preprocessing"), (2, "png")],
)
def test_unsupported_packing_is_refused_until_it_is_converted(tmp_path, edition, packing):
    message = repack_message(tmp_path, encode_message(edition, {"bitsPerValue": 12}, {}, range(50)), f"grid_{packing}")
    assert "packingType=grid_simple" in str(measure_files(tmp_path, [message]))
    assert_rain_at_points(tmp_path, repack_message(tmp_path, message, "grid_simple"), decode_points(message))


def test_changed_bit_of_png_data_is_refused(tmp_path):
    message = repack_message(tmp_path, encode_message(2, grid={}, values=range(50)), "grid_png")
    for offset in random.Random(1).sample(range(message.index(b"PNG"), message.index(b"IEND")), 8):
        damaged = bytearray(message)
        damaged[offset] ^= 4
        assert "is damaged" in str(measure_files(tmp_path, [damaged]))


@pytest.mark.parametrize("template", [None, 8, 10, 11, 12])
def test_mean_rate_applies_to_its_declared_interval(tmp_path, template):
    edition, keys = 1, {"indicatorOfParameter": 59, "timeRangeIndicator": 3}
    if template:
        edition = 2
        keys = {"productDefinitionTemplateNumber": template, "parameterNumber": 7, "typeOfStatisticalProcessing": 0}
        keys |= {"derivedForecast": 0} if template == 12 else {}
    content = b"".join(
        encode_message(edition, make_total_keys(edition, hour, hour + 2) | keys, values=rate_mm_per_h / 3600)
        for hour, rate_mm_per_h in [(0, 1), (2, 10), (4, 100)]
    )
    assert measure_files(tmp_path, [content]) == pytest.approx([22], abs=0.02)


@pytest.mark.parametrize("unit, steps_per_hour", [(1, 1), (13, 4), (14, 2)])
def test_grib1_totals_may_restart(tmp_path, unit, steps_per_hour):
    content = b"".join(
        encode_message(
            1, {"unitOfTimeRange": unit, "P1": start * steps_per_hour, "P2": end * steps_per_hour}, values=mm
        )
        for start, end, mm in [(0, 1, 5), (0, 2, 10), (2, 3, 20), (2, 4, 40)]
    )
    assert measure_files(tmp_path, [content]) == pytest.approx([50], abs=0.02)
    assert "contradicts accumulation" in str(measure_files(tmp_path, [content], "accumulation = 'running'"))


def test_interval_may_start_before_the_reference_time(tmp_path):
    message = encode_message(2, {"hour": 4, "forecastTime": -4}, values=30)
    assert measure_files(tmp_path, [message]) == pytest.approx([30], abs=0.02)


@pytest.mark.parametrize("forecast_times_h", [(1, 3), (0, 1)])
def test_interval_of_ndfd_is_defined_by_its_end(tmp_path, forecast_times_h):
    """NDFD has the interval's end as the forecast time, or 0 for an interval that has started."""

    def encode_totals(centre):
        return b"".join(
            encode_message(
                2,
                {
                    "centre": centre,
                    "hour": 1,
                    "stepRange": f"{time_h}-{time_h + 2}",
                    "hourOfEndOfOverallTimeInterval": end_h,
                },
                values=10 * end_h,
            )
            for time_h, end_h in zip(forecast_times_h, (2, 4))
        )

    assert measure_files(tmp_path, [encode_totals(8)]) == pytest.approx([60], abs=0.02)
    assert "its start and length give" in str(measure_files(tmp_path, [encode_totals(7)]))


def test_packing_noise_of_a_running_total_is_not_rain(tmp_path):
    totals_mm = {1: 5.09, 2: 5, 3: 5.09, 4: 6}
    content = b"".join(encode_message(2, make_total_keys(2, 0, hour), values=totals_mm[hour]) for hour in totals_mm)
    assert measure_files(tmp_path, [content]) == pytest.approx([6], abs=0.02)


def encode_member(number, end_hours=(1, 2, 3, 4), **keys):
    keys |= {"perturbationNumber": number, "numberOfForecastsInEnsemble": 2, "productDefinitionTemplateNumber": 11}
    return b"".join(encode_message(2, make_total_keys(2, 0, hour) | keys, values=hour) for hour in end_hours)


def test_ensemble_needs_each_member_once_with_all_times(tmp_path):
    first, second, third = map(encode_member, range(3))
    for contents, expected_text in [
        ([first + third], "the members 0 and 2, but none in between"),
        ([third, first], "the members 0 and 2, but none in between"),
        ([first, first], "1.grib: the file repeats a member"),
        ([encode_member(1, (1, 2)), first], "0.grib: the file is truncated or incomplete"),
        ([first, encode_member(1, (1, 2, 4))], "1.grib: the file is truncated or incomplete"),
        ([encode_member(number, generatingProcessIdentifier=107) for number in (0, 1)], "declares 3 members"),
    ]:
        assert expected_text in str(measure_files(tmp_path, contents))
    earlier_run = encode_member(0, (24, 26, 28), dataDate=20270112)
    for contents, settings in [
        ([first, second + third], ""),
        ([first, third], "member_count = 2"),
        ([first, earlier_run], ""),
    ]:
        assert measure_files(tmp_path, contents, settings) == pytest.approx([4], abs=0.02)


def test_length_of_a_bulletin_may_contain_the_end_marker(tmp_path):
    message = encode_message(2, {"hour": 4, "forecastTime": -4}, values=30)
    assert measure_files(tmp_path, [b"****0000077777****\n" + message]) == pytest.approx([30], abs=0.02)
