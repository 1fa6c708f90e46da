"""A captured function is identified by exactly what it uses, and behaves like the original."""

import abc
import collections
import collections.abc
import contextlib
import dataclasses
import enum
import functools
import inspect
import logging
import os
import runpy
import subprocess
import sys
import threading
import types
from pathlib import Path
from typing import Any, ClassVar, Generic, NamedTuple, TypeVar

import hashfold
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr.storage
from hashfold.functions.capture import ScriptWriter, write_script

HELPERS = """
FACTOR = 3
UNUSED = 4
def scale(x): return x * FACTOR
"""
PROGRAM = """
import functools
import numpy as np
import helpers
from scipy.special import erf
from hashfold import _native
from hashfold.functions.capture import write_script

TABLE = np.array([1.5, 2.5])
OPTIONS = {"names": {"a", "b", "c", "d"}, "limit": 7}
OTHER = 5

def add_one(function):
    @functools.wraps(function)
    def call(*arguments): return function(*arguments) + 1
    return call

@add_one
def count_down(n): return 0 if n == 0 else count_down(n - 1)

def create_function(offset):
    pair = (lambda x: x + 10, lambda x: (lambda: x - 20)())
    def compute(x: np.ndarray, power=2, *, shift=0.5):
        # A comment.
        terms = [helpers.scale(x), TABLE[1], len(OPTIONS["names"]), OPTIONS["limit"], erf(x)]
        return sum(terms) ** power + shift + offset + count_down(3) + pair[1](pair[0](x))
    return compute

function = create_function(100)
script = write_script(function, "function")
scope = {}
exec(script, scope)
assert scope["root"](2) == function(2)
print(_native.hash_blob(script.encode()))
"""
RELEVANT_EDITS = [
    ("FACTOR = 3", "FACTOR = 3.0"),
    ("x * FACTOR", "x / FACTOR"),
    ("[1.5, 2.5]", "[1.25, 2.5]"),
    ('"limit": 7', '"limit": 8'),
    ('"d"}', '"e"}'),
    ("import erf", "import erfc as erf"),
    ("(*arguments) + 1", "(*arguments) + 2"),
    ("x - 20", "x - 21"),
    ("power=2", "power=3"),
    ("shift=0.5", "shift=-0.5"),
    ("create_function(100)", "create_function(101)"),
]
IRRELEVANT_EDITS = [
    ("UNUSED = 4", "UNUSED = 5"),
    ("OTHER = 5", "\n\nOTHER = 6"),
    ("# A comment.", "# Another.\n"),
]


def write_program(directory: Path, edit: tuple[str, str] = ("", "")) -> Path:
    directory.mkdir()
    assert edit[0] in HELPERS + PROGRAM
    (directory / "helpers.py").write_text(HELPERS.replace(*edit))
    (directory / "program.py").write_text(PROGRAM.replace(*edit))
    return directory / "program.py"


def test_script_changes_with_exactly_what_the_function_uses(tmp_path: Path) -> None:
    scripts = []
    for index, edit in enumerate([*IRRELEVANT_EDITS, *RELEVANT_EDITS]):
        path = write_program(tmp_path / str(index), edit)
        with pytest.MonkeyPatch.context() as patch:
            patch.syspath_prepend(path.parent)
            scripts.append(runpy.run_path(str(path))["script"])
            del sys.modules["helpers"]
    assert len(set(scripts[: len(IRRELEVANT_EDITS)])) == 1
    assert len(set(scripts)) == 1 + len(RELEVANT_EDITS)


def test_script_is_the_same_in_new_processes(tmp_path: Path) -> None:
    path = write_program(tmp_path / "program")
    hashes = {
        subprocess.check_output(
            [sys.executable, *arguments], cwd=path.parent, env=os.environ | {"PYTHONHASHSEED": seed}
        )
        for seed, arguments in [("1", [str(path)]), ("2", ["-c", PROGRAM])]
    }
    assert len(hashes) == 1


def test_function_whose_file_was_edited_is_refused(tmp_path: Path) -> None:
    (tmp_path / "edited.py").write_text("def compute(x): return x + 1")
    function = runpy.run_path(str(tmp_path / "edited.py"))["compute"]
    (tmp_path / "edited.py").write_text("def compute(x): return x + 2")
    with pytest.raises(hashfold.UnsupportedOperationError, match="edited after the import"):
        write_script(function, "compute")


LOCK = threading.Lock()
GENERATOR = np.random.default_rng()
CYCLE: list[Any] = []
CYCLE.append(CYCLE)
call_count = 0


def count_calls() -> None:
    global call_count
    call_count += 1


def import_helpers() -> Any:
    import support

    return support


@pytest.mark.parametrize(
    ("function", "message"),
    [
        (lambda: LOCK, "function -> LOCK: it is of type lock"),
        (lambda: GENERATOR.random(), "GENERATOR: it is of type Generator"),
        (lambda: CYCLE, "contains itself"),
        (lambda: globals()["LOCK"], "calls globals"),
        (functools.partial(print, file=LOCK), "function -> file"),
        (count_calls, "assigns to the global variable 'call_count'"),
        (import_helpers, "imports 'support' in its body"),
        (eval(compile("lambda: 1", "<stdin>", "eval")), "source is unavailable"),
    ],
)
def test_what_cannot_be_captured_is_refused(function: Any, message: str) -> None:
    with pytest.raises(hashfold.UnsupportedOperationError, match=message):
        write_script(function, "function")


SETTINGS: Any = types.ModuleType("audit_settings")
SETTINGS.threshold = 300.0
EXTENDED = np.longdouble(273.15)


def run_script(function: Any) -> Any:
    scope: dict[str, Any] = {}
    exec(f"{write_script(function, 'function')}result = root()\nraise_capture_error()", scope)
    return scope["result"]


def assign_threshold() -> None:
    SETTINGS.threshold = 1


@pytest.mark.parametrize(
    ("function", "message"),
    [
        (lambda: vars(SETTINGS).get("threshold"), "module 'SETTINGS'"),
        (lambda: SETTINGS.__dict__, "module 'SETTINGS'"),
        (lambda: "threshold" in dir(SETTINGS), "module 'SETTINGS'"),
        (assign_threshold, "module 'SETTINGS'"),
        (lambda: EXTENDED, "EXTENDED: arrays of dtype float128"),
    ],
)
def test_value_that_would_change_is_refused(function: Any, message: str) -> None:
    with pytest.raises(hashfold.UnsupportedOperationError, match=message):
        write_script(function, "function")


@pytest.mark.parametrize(
    "use_module",
    [
        lambda module: module.threshold,
        lambda module: vars(module),
        lambda module: dir(module),
        lambda module: setattr(module, "threshold", 1),
    ],
)
def test_uncaptured_use_of_a_module_fails_even_if_it_is_caught(use_module: Any) -> None:
    def call_helper() -> None:
        with contextlib.suppress(BaseException):
            use_module(SETTINGS)

    with pytest.raises(RuntimeError, match="module"):
        run_script(call_helper)


def test_module_has_exactly_the_named_attributes_of_the_original() -> None:
    def read_settings() -> Any:
        alias = SETTINGS
        try:
            return alias.offset
        except AttributeError:
            return alias.threshold

    assert run_script(read_settings) == 300


def test_captured_arrays_share_memory_as_the_originals_do() -> None:
    table = np.arange(12.0).reshape(3, 4)
    row, column, other_column = table[1, ::-1], table[:, 0], table[:, 1].copy()
    labels = np.array(["a", "b"], object)
    first_label = labels[:1]

    def edit_row() -> Any:
        row[:] = [-1, -2, -3, -4]
        return column.tolist(), other_column.tolist(), first_label.tolist(), labels.tolist()

    assert run_script(edit_row) == ([0, -4, 8], [1, 5, 9], ["a"], ["a", "b"])
    script = write_script(edit_row, "function")
    table[0, 2] = 99
    assert write_script(edit_row, "function") == script
    with pytest.raises(ValueError, match="read-only"):
        run_script(lambda: np.copyto(first_label, labels[1:]))


def test_names_and_memory_order_are_captured() -> None:
    table = np.asfortranarray([[1, 2], [3, 4]])
    wrapper = functools.wraps(assign_threshold)(lambda: 0)
    del wrapper.__wrapped__
    found = run_script(lambda: (wrapper.__name__, table.ravel("K").tolist()))
    assert found == ("assign_threshold", [1, 3, 2, 4])


def test_value_that_its_own_function_names_is_one_variable() -> None:
    summer: dict[str, Any] = {"limit": 1, "get_limit": lambda: summer["limit"]}
    winter = {"limit": 2}

    def get_limits() -> Any:
        summer["limit"] += 10
        return summer["get_limit"](), winter["limit"]

    assert run_script(get_limits) == (11, 2)


def test_function_of_an_edited_file_is_captured_after_a_reload(tmp_path: Path) -> None:
    for text in ["1", "20"]:
        (tmp_path / "reloaded.py").write_text(f"def compute(): return {text}")
        assert run_script(runpy.run_path(str(tmp_path / "reloaded.py"))["compute"]) == int(text)


def import_own_module() -> Any:
    import colorsys

    return colorsys


def test_own_module_with_a_standard_name_is_refused_before_its_import(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.delitem(sys.modules, "colorsys", raising=False)
    write_script(import_own_module, "function")
    (tmp_path / "colorsys.py").touch()
    monkeypatch.syspath_prepend(tmp_path)
    with pytest.raises(hashfold.UnsupportedOperationError, match="imports 'colorsys'"):
        write_script(import_own_module, "function")


LOGGER = logging.getLogger("audit")


class RangeError(ValueError): ...


class Side(enum.IntEnum):
    BELOW = -1
    ABOVE = 1

    def flip_side(self) -> "Side":
        return Side(-self.value)


class Limits(NamedTuple):
    low: float
    high: float = 9

    def compute_width(self) -> float:
        return self.high - self.low


class Model:
    __slots__ = ("__dict__", "__offset")

    def set_offset(self, offset: float) -> None:
        object.__setattr__(self, "_Model__offset", offset)

    def predict_value(self, x: float) -> float:
        return x + self.__offset  # type: ignore[attr-defined, no-any-return]


@dataclasses.dataclass(frozen=True)
class ThresholdModel(Model):
    FACTOR: ClassVar[int] = 2
    limits: Limits
    side: Side = Side.ABOVE
    terms: list[int] = dataclasses.field(default_factory=list)

    def __post_init__(self) -> None:
        self.set_offset(100)

    @functools.cached_property
    def width(self) -> float:
        return self.limits.compute_width()

    @classmethod
    def create_default(cls) -> "ThresholdModel":
        return cls(Limits(1))

    def predict_value(self, x: float) -> float:
        LOGGER.debug("x=%s", x)
        if x > self.limits.high:
            raise RangeError(x)
        return super().predict_value(x) * self.side.flip_side() * self.FACTOR + self.width


@functools.lru_cache(maxsize=4)
def compute_factorial(n: int) -> int:
    return n * compute_factorial(n - 1) if n else 1


def test_classes_and_instances_are_captured_by_value(monkeypatch: pytest.MonkeyPatch) -> None:
    model = ThresholdModel(Limits(2, 5), Side.BELOW, [3])
    model.set_offset(7)
    monkeypatch.setattr(ThresholdModel, "FACTOR", 3)
    predict_value = model.predict_value

    def use_classes() -> Any:
        try:
            return predict_value(6)
        except RangeError:
            default = ThresholdModel.create_default()
            is_equal = dataclasses.replace(model) == model
            return predict_value(1), default.predict_value(2), is_equal, compute_factorial(5)

    assert run_script(use_classes) == use_classes()


def test_data_frame_is_captured_by_value() -> None:
    columns = {
        "text": ["a", None],
        "mixed": pd.Series(["a", "b"], dtype=object),
        "kind": pd.Categorical(["b", None], ["c", "b"], ordered=True),
        "count": pd.array([1, None], "Int16"),
        "time": pd.to_datetime(["2000", None]),
    }
    days = pd.date_range("2000", periods=2, name="day")
    for index in (pd.RangeIndex(3, 5), days, pd.MultiIndex.from_arrays([days, ["x", "x"]])):
        frame, variables = pd.DataFrame(columns).set_axis(index), dict[str, Any]()
        exec(write_script(frame, "frame"), variables)
        pd.testing.assert_frame_equal(variables["root"], frame)
    with pytest.raises(hashfold.UnsupportedOperationError, match="DatetimeArray"):
        write_script(pd.DataFrame({"time": days.tz_localize("UTC")}), "frame")


class Unit(enum.Enum):
    factor: int
    KILOMETER = 1, 1000

    def __new__(cls, code: int, factor: int) -> "Unit":
        member = object.__new__(cls)
        member._value_, member.factor = code, factor
        return member


@pytest.mark.parametrize(
    ("function", "message"),
    [(lambda: Model.__subclasses__(), "__subclasses__"), (lambda: Unit.KILOMETER, "__new__")],
)
def test_class_that_would_lose_state_is_refused(function: Any, message: str) -> None:
    with pytest.raises(hashfold.UnsupportedOperationError, match=message):
        write_script(function, "function")


@dataclasses.dataclass
class Offsets:
    height: float = dataclasses.field(default=2, metadata={"scale": 1000})
    levels: list[int] | None = None
    terms: tuple[int, ...] = ()
    side: Side | None = None


@dataclasses.dataclass
class MoreOffsets(Offsets):
    depth: int = 3


def test_dataclass_fields_keep_their_metadata_and_types() -> None:
    def describe_fields() -> Any:
        height, _, terms, side, depth = dataclasses.fields(MoreOffsets())
        return dict(height.metadata), height.type, terms.type, side.type == Side | None, depth.type

    assert run_script(describe_fields) == describe_fields()
    with pytest.raises(TypeError, match="annotation of this dataclass field"):
        run_script(lambda: dataclasses.fields(Offsets)[1].type == list[int] | None)


def test_uncapturable_field_metadata_fails_only_when_used() -> None:
    @dataclasses.dataclass
    class Weights:
        scale: int = dataclasses.field(default=2, metadata={"type": float | None, "units": "K"})

    def get_metadata() -> Any:
        return dataclasses.fields(Weights)[0].metadata

    assert run_script(lambda: (Weights().scale, get_metadata()["units"])) == (2, "K")
    for function in (
        lambda: get_metadata()["type"] == float | None,
        lambda: not get_metadata()["type"],
    ):
        with pytest.raises(TypeError, match="metadata of this dataclass field"):
            run_script(function)


def test_xarray_objects_keep_their_indexes() -> None:
    array = xr.DataArray([[1, 2], [3, 4]], {"lat": ("lat", [10, 0], {"a": 1}), "lon": [0, 20]})
    labeled = array.drop_indexes("lon").assign_coords(zone=("lat", [5, 6])).set_xindex("zone")
    stacked = array.stack(cell=["lat", "lon"])
    for item in (labeled, stacked, stacked.to_dataset(name="pattern")):
        actual = run_script(functools.partial(lambda value: value, item))
        xr.testing.assert_identical(actual, item)
        assert set(actual.xindexes) == set(item.xindexes)
        xr.testing.assert_identical(actual.unstack(), item.unstack())


class Weights(np.ndarray): ...


class Rounder(functools.partial[Any]): ...


class Table(collections.defaultdict[str, float]):
    factor = 1

    def __init__(self) -> None:
        super().__init__(float)


class Tally(collections.Counter[str]):
    factor = 1


def test_subclass_of_a_library_class_keeps_its_state() -> None:
    weights, rounder = np.arange(4.0).view(Weights), Rounder(np.round, decimals=1)
    table, tally, error = Table(), Tally("aab"), RangeError(1, 2)
    items: list[Any] = [weights, rounder, table, tally, error]
    for item in items:
        item.factor = 3
    table["a"] = 5

    def read_state() -> Any:
        factors = [(type(item).__name__, item.factor) for item in items]
        return (
            float(weights.sum()),
            rounder(0.26),
            table["a"],
            table["b"],
            {**tally},
            error.args,
            factors,
        )

    assert run_script(read_state) == read_state()


class Kelvin:
    def __set__(self, instance: Any, celsius: float) -> None:
        vars(instance)["limit"] = celsius + 273


class Threshold:
    limit = Kelvin()


class KelvinLimits(Limits):
    def __new__(cls, low: float, high: float) -> "KelvinLimits":
        return super().__new__(cls, low + 273, high + 273)


class KelvinNumber(float):
    def __new__(cls, celsius: float) -> "KelvinNumber":
        return super().__new__(cls, celsius + 273)


class KelvinTable(dict[str, float]):
    def __setitem__(self, key: str, celsius: float) -> None:
        super().__setitem__(key, celsius + 273)


def test_captured_instance_is_not_converted_again() -> None:
    threshold, table = Threshold(), KelvinTable()
    threshold.limit = table["high"] = 25
    limits, number = KelvinLimits(0, 25), KelvinNumber(25)
    values = run_script(lambda: (threshold.limit, table["high"], limits.high, float(number)))
    assert values == (298,) * 4


def test_class_keeps_its_annotations_and_its_members_their_attributes() -> None:
    class Corrections:
        __slots__ = ("offset",)
        bias: float = 1
        lock: Any

    class Season(enum.Enum):
        WINTER = 1

    vars(Season.WINTER)["weight"] = 3
    table = {np.nan: 5}

    def describe_classes() -> Any:
        annotations, weight = Corrections.__annotations__, vars(Season.WINTER).get("weight")
        return [*annotations], annotations["bias"], Corrections.__slots__, weight, table.get(np.nan)

    assert run_script(describe_classes) == describe_classes()


def test_class_keeps_the_built_in_methods_that_it_assigns() -> None:
    attributes = {"__eq__": object.__eq__, "__getattr__": dict.get}
    options_class = type("Options", (dict,), attributes)
    first, second = options_class(limit=2), options_class(limit=2)
    assert run_script(lambda: (first == second, first.limit)) == (False, 2)


def test_generic_class_is_captured() -> None:
    Item = TypeVar("Item")

    class Box(Generic[Item]):
        def __init__(self, item: Item) -> None:
            self.item = item

    box = Box(2)
    assert run_script(lambda: box.item + Box[int](3).item) == 5


def test_annotation_mounts_no_installed_package() -> None:
    class Settings:
        store: zarr.storage.MemoryStore

    writer = ScriptWriter(mounts_installed=True)
    writer.encode_value(Settings)
    assert not writer.package_names


def test_enumeration_keeps_its_bases_methods_and_boundary() -> None:
    class Describable:
        def is_winter(self) -> bool:
            return self is Season.DJF

    class Season(Describable, str, enum.Enum):  # noqa: UP042
        DJF = "DJF"

    class Level(int, Describable, enum.Enum):
        LOW = 1
        __str__ = int.__repr__

    class Priority(enum.IntEnum):
        HIGH = 1
        __str__ = enum.Enum.__str__

    class Quality(enum.IntFlag, boundary=enum.CONFORM):
        CLOUD = 1
        SNOW = 2

    def describe_members() -> Any:
        flags = Season.DJF == "DJF", Season.DJF.is_winter(), Level.LOW.is_winter()
        return flags, str(Level.LOW), str(Priority.HIGH), int(Quality(7))

    expected = (True, True, False), "1", "Priority.HIGH", 3
    assert run_script(describe_members) == describe_members() == expected


def test_class_has_its_methods_before_its_instances_and_subclasses() -> None:
    class Region:
        def __init__(self, name: str) -> None:
            self.name = name

        def get_weight(self) -> Any:
            return weights.get(self)

        def __eq__(self, other: Any) -> bool:
            return bool(self.name == other.name)

        def __hash__(self) -> int:
            return hash(self.key)

        @property
        def key(self) -> str:
            return self.name.lower()

    class Temperature:
        value: float

        @staticmethod
        def parse_text(text: str) -> Any:
            return Celsius(float(text))

        def __post_init__(self) -> None:
            self.value += 273

    @dataclasses.dataclass
    class Celsius(Temperature):
        value: float

    weights = {Region("arctic"): 0.25}
    assert run_script(lambda: Region("arctic").get_weight()) == 0.25
    assert run_script(lambda: (Celsius(10).value, Temperature.parse_text("1").value)) == (283, 274)


def test_instances_in_class_attributes_keep_their_order() -> None:
    class Color: ...

    names = [f"color_{index}" for index in range(500)]
    for name in names:
        setattr(Color, name, Color())
    assert run_script(lambda: [name for name in vars(Color) if "color" in name]) == names


def test_subclass_hook_runs_only_for_new_classes() -> None:
    scales: list[float] = []

    class Correction:
        def __init_subclass__(cls, scale: float = 1) -> None:
            scales.append(scale)

    class WarmBias(Correction, scale=2.5): ...

    class Method(Correction, enum.Enum, scale=3):
        LINEAR = 1

    def define_class() -> Any:
        class ColdBias(WarmBias, scale=4): ...

        return Method.LINEAR.value, scales

    assert run_script(define_class) == (1, [2.5, 3, 4])


def test_virtual_subclasses_are_registered() -> None:
    class Scalar(abc.ABC): ...  # noqa: B024

    class Whole(Scalar): ...

    class Count: ...

    class Series: ...

    def test_types() -> Any:
        kinds = [issubclass(kind, Scalar) for kind in (float, Count, Series, str)]
        return kinds, isinstance(Series(), collections.abc.Sequence)

    Scalar.register(float)
    Whole.register(Count)
    collections.abc.MutableSequence.register(Series)
    assert run_script(test_types) == test_types() == ([True, True, False, False], True)


def test_encoding_is_captured_for_a_function_that_names_it() -> None:
    array = xr.DataArray([1.0], {"time": [0]}, name="tas")
    script = write_script(lambda: array.sum(), "function")
    array.encoding = {"scale_factor": 0.5, "dtype": np.dtype("i2"), "source": "/data/tas.nc"}
    array.time.encoding["calendar"] = "noleap"
    dataset = array.to_dataset()
    dataset.encoding["unlimited_dims"] = {"time"}

    def read_encodings() -> Any:
        copy = array.copy(deep=True)
        values = copy.encoding["scale_factor"], copy.time.encoding, dataset.tas.encoding["dtype"]
        return values, dataset.encoding

    assert run_script(read_encodings) == read_encodings()
    assert write_script(lambda: array.sum(), "function") == script
    assert "/data" not in write_script(read_encodings, "function")
    with pytest.raises(TypeError, match="'source' cannot be captured"):
        run_script(lambda: array.encoding["source"].endswith(".nc"))


def test_annotations_are_captured_for_a_function_that_reads_them() -> None:
    def scale_value(value: float, factor: int | None = None) -> "float":
        return value

    def read_annotations() -> Any:
        return scale_value.__annotations__

    assert run_script(read_annotations) == read_annotations()
    parameter = run_script(lambda: inspect.signature(scale_value).parameters["value"].annotation)
    assert parameter is float


def test_container_is_copied_without_its_own_iteration() -> None:
    class ScaledTable(dict[str, int]):
        def items(self) -> Any:
            return [(key, 10 * value) for key, value in super().items()]

    class NewestFirst(list[int]):
        def __iter__(self) -> Any:
            return reversed(self)

    class Doubles(frozenset[int]):
        def __iter__(self) -> Any:
            return (2 * item for item in super().__iter__())

    class Descending(Limits):
        def __iter__(self) -> Any:
            return iter([self.high, self.low])

    table, history, doubles = ScaledTable(a=1), NewestFirst([1, 2]), Doubles([1])
    limits = Descending(1, 2)
    assert run_script(lambda: (table["a"], history[0], 1 in doubles, limits.low)) == (1,) * 4


def test_class_keeps_its_defaults_abstract_methods_and_docstring() -> None:
    class Base(abc.ABC):
        """A model."""

        @abc.abstractmethod
        def get_value(self) -> int: ...

    @dataclasses.dataclass
    class Constant(Base):
        _: dataclasses.KW_ONLY
        value: int

        def get_value(self) -> int:
            class Offset(int):
                def __neg__(self) -> int:
                    return super().__neg__() + 1

            return -Offset(self.value)

    create_class: Any = collections.namedtuple
    point_class = create_class("Point", "x height", defaults=[1])
    point_class.__new__.__defaults__ = (7,)
    model = Constant(value=3)

    def describe_classes() -> Any:
        flags = inspect.isabstract(Base), inspect.isabstract(Constant)
        return flags, Base.__doc__, model.get_value(), point_class(0).height

    assert run_script(describe_classes) == describe_classes() == ((True, False), "A model.", -2, 7)


def test_class_with_many_methods_that_name_its_instance(tmp_path: Path) -> None:
    methods = [f"def get_{index}(self): return WEIGHTS[ONE] + {index}" for index in range(200)]
    methods += ["def __hash__(self): return self.get_key()", "def get_key(self): return 1"]
    methods += ["def __eq__(self, other): return True"]
    lines = ["class Unit:", *(f"    {method}" for method in methods)]
    lines += [
        "ONE = Unit()",
        "WEIGHTS = {ONE: 1}",
        "call = lambda: Unit().get_3() + WEIGHTS[Unit()]",
    ]
    (tmp_path / "units.py").write_text("\n".join(lines))
    scope = {"__name__": __name__}
    exec(compile((tmp_path / "units.py").read_text(), tmp_path / "units.py", "exec"), scope)
    assert run_script(scope["call"]) == 5


def test_named_tuple_may_have_surplus_defaults() -> None:
    create_class: Any = collections.namedtuple
    point_class = create_class("Point", "x y")
    point_class.__new__.__defaults__ = (1, 2, 3, 4)
    assert run_script(lambda: tuple(point_class())) == point_class() == (3, 4)


def test_uncaptured_entry_of_an_encoding_has_its_class() -> None:
    array = xr.DataArray(0.0)
    array.encoding = {"scale_factor": 0.5, "source": "/data/tas.nc"}

    def list_keys() -> Any:
        items = array.encoding.items()
        return [[key for key, item in items if isinstance(item, kind)] for kind in (float, str)]

    assert run_script(list_keys) == list_keys() == [["scale_factor"], ["source"]]


def test_encoding_is_captured_for_getattr() -> None:
    array = xr.DataArray(0.0)
    array.encoding = {"scale_factor": 0.5}
    assert run_script(lambda: getattr(array, "encoding", {})) == array.encoding


def test_builtin_classes_without_names_are_registered() -> None:
    class Missing(abc.ABC): ...  # noqa: B024

    def test_types() -> Any:
        values = None, (item for item in [1]), {1: 1}.keys(), 1
        return [isinstance(value, Missing) for value in values]

    for kind in (type(None), type(item for item in [1]), type({1: 1}.keys())):
        Missing.register(kind)
    assert run_script(test_types) == test_types() == [True, True, True, False]


def test_counter_is_copied_without_its_own_methods() -> None:
    class ScaledCounter(collections.Counter[str]):
        def __iter__(self) -> Any:
            return iter(sorted(super().keys()))

        def __getitem__(self, key: str) -> int:
            return 10 * super().__getitem__(key)

    counter = ScaledCounter({"b": 1, "a": 2})
    assert run_script(lambda: (counter["b"], [*counter.items()])) == (10, [("b", 1), ("a", 2)])
