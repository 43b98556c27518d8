import random

import numpy as np

from costage.model.id_sets import ContentIndex, IdSet


def test_id_set_matches_a_builtin_set():
    generator = random.Random(0)
    expected = set(generator.sample(range(200), 50))
    ids = IdSet(np.array_split(np.array(list(expected)), 3), low_bit_count=3)
    for _ in range(2000):
        method, value = generator.choice(["add", "discard"]), generator.randrange(200)
        getattr(ids, method)(value)
        getattr(expected, method)(value)
        assert sorted(ids.copy().pop_batch(200)) == sorted(expected)
    while expected:
        batch = ids.pop_batch(3)
        assert len(batch) == min(3, len(expected)) and expected.issuperset(batch)
        expected.difference_update(batch)
    assert not ids


def test_content_index_returns_every_file_with_the_same_fingerprint():
    content_ids, file_ids = [2**63 - 1, 2**40 - 1, 0], [2**36 - 1, 0, 7]
    index = ContentIndex([(np.array(content_ids), np.array(file_ids))])
    index.add_file(2**50, 8)
    assert index.list_candidates(2**63 - 1) == [0, 2**36 - 1]
    assert index.list_candidates(1) == []
    index.remove_file(0, 7)
    assert index.list_candidates(2**50) == [8]
