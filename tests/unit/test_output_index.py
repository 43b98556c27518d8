"""The paged index of outputs answers as a dictionary does."""

import contextlib
import random
import sqlite3
from collections import Counter

import pytest

from costage.model.records import Output
from costage.model.segments import CatalogSegment, Segment, SegmentKind
from costage.store.catalog import output_index
from costage.store.catalog.index import open_catalog
from costage.store.codec import encode_value

PATHS = [f"/outputs/{owner}/{job}/{name}" for owner in ("ada", "bö") for job in range(12) for name in ("a", "a/b", "z")]


def build_record(index, kind=SegmentKind.OUTPUTS):
    return CatalogSegment(f"{index:064x}", 0, 0, index, kind)


def build_output(path, file_id):
    return Output(path, file_id, 10 + file_id, file_id, "adler32:00000001", path.split("/")[2], 1.0)


def check_index(index, model, generator):
    outputs = [output for _, (_, output) in sorted(model.items())]
    start, end = sorted(generator.sample([*PATHS, "/", "0"], 2))
    for limit in (1, 7, 1000):
        assert index.scan_outputs(start, end, limit) == [each for each in outputs if start <= each.path < end][:limit]
    paths, file_ids = generator.sample(PATHS, 20), generator.sample(range(50), 20)
    assert Counter(index.find_outputs(paths)) == Counter(each for each in outputs if each.path in paths)
    assert Counter(index.get_outputs(file_ids)) == Counter(each for each in outputs if each.file_id in file_ids)
    for segment_index in {key for key, _ in model.values()}:
        expected = Counter(output for key, output in model.values() if key == segment_index)
        assert Counter(index.list_segment_outputs(segment_index)) == expected
    assert +Counter(index.get_counts()) == Counter(each.owner for each in outputs)
    assert +Counter(index.get_sizes()) == Counter(each.owner for each in outputs for _ in range(each.size))


@pytest.mark.parametrize("seed", range(5))
def test_random_segments_match_a_model(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(output_index, "MAX_PAGE_LENGTH", 4)
    catalog, generator, model, records = open_catalog(tmp_path), random.Random(seed), {}, []
    for index in range(40):
        paths = generator.sample(PATHS, generator.choice([1, 5, 60]))
        count = generator.randint(0, len(paths))
        # A renamed output has two rows until the segment that removes its old name.
        outputs = tuple(build_output(path, generator.randrange(50)) for path in paths[:count])
        records.append(build_record(index))
        catalog.load_segment(records[-1], Segment(outputs=outputs, removed_output_paths=tuple(paths[count:])))
        model = {path: row for path, row in model.items() if path not in paths}
        model |= {output.path: (index, output) for output in outputs}
        if generator.random() < 0.4:
            catalog.unload_segments([record := records.pop(0)])
            model = {path: row for path, row in model.items() if row[0] != record.index}
        check_index(catalog.outputs, model, generator)
    assert set(open_catalog(tmp_path).segments.values()) == set(records)
    catalog.unload_segments(records)
    with contextlib.closing(sqlite3.connect(tmp_path / "catalog-v1.sqlite")) as connection:
        for table in ("output_pages", "output_pages_by_file", "output_pages_by_segment"):
            assert not connection.execute(f"SELECT * FROM {table}").fetchall()


def test_index_of_release_0_3_loses_only_its_segments_of_outputs(tmp_path):
    open_catalog(tmp_path).load_segment(file_record := build_record(0, SegmentKind.FILES), Segment())
    record, output = build_record(1), build_output(PATHS[0], 1)
    for path in tmp_path.glob("*.sqlite"):
        with contextlib.closing(sqlite3.connect(path)) as connection, connection:
            connection.executescript("CREATE TABLE outputs (path); CREATE TABLE output_sizes (owner)")
            connection.execute("INSERT INTO segments VALUES (?,?)", (record.segment_id, encode_value(record)))
    catalog = open_catalog(tmp_path)
    assert list(catalog.segments.values()) == [file_record]
    catalog.load_segment(record, Segment(outputs=(output,)))
    assert open_catalog(tmp_path).outputs.find_outputs(PATHS) == [output]
