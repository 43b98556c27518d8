from costage.access.mount.cache_policy import CachePolicy

FILE_SIZE = 2**30
REQUEST_SIZE = 2**17


def test_only_a_thread_with_large_reads_bypasses_the_page_cache():
    policy = CachePolicy(is_always_direct=False)
    policy.record_read(1, False, 0, REQUEST_SIZE, FILE_SIZE)
    policy.record_read(2, False, 0, 16384, FILE_SIZE)
    assert not policy.should_bypass_cache(1)
    policy.can_map_direct_files = True
    assert list(map(policy.should_bypass_cache, (1, 2, 3))) == [True, False, False]
    for length in (2**20 - 48, 48) * 2:
        policy.record_read(1, True, 0, length, FILE_SIZE)
    assert policy.should_bypass_cache(1) and not policy.should_bypass_cache(1, is_reserved=True)
    policy.record_read(1, True, 0, 8192, FILE_SIZE)
    policy.record_read(1, False, 0, REQUEST_SIZE, FILE_SIZE)
    assert not policy.should_bypass_cache(1)
