"""Maps the fragments of byte ranges to the pages that contain them. Sans-I/O."""

from costage.model.striping.geometry import PAGE_SIZE, get_block_size
from costage.transfer.parts import WHOLE_BLOCK, PartKey

Fragment = tuple[int, int, int]
"""`(offset, end, index of the range)`, within one block. Lists of fragments are ascending."""


def plan_parts(fragments: list[Fragment], size: int) -> tuple[list[PartKey], dict[int, list[slice]]]:
    """Return one part for each block that `fragments` touch, and by block the slice of each fragment in its data."""
    block_size = get_block_size(size)
    runs_by_block: dict[int, list[tuple[int, int]]] = {}
    runs: list[tuple[int, int]] = []
    slices_by_block: dict[int, list[slice]] = {}
    slices: list[slice] = []
    block_start = block_end = run_start = run_end = run_position = 0
    for offset, end, _ in fragments:
        page_start = offset - offset % PAGE_SIZE
        if offset >= block_end:
            block_start = offset - offset % block_size
            block_end = min(block_start + block_size, size)
            runs = runs_by_block[offset // block_size] = []
            slices = slices_by_block[offset // block_size] = []
            run_start, run_position = page_start, 0
        elif page_start > run_end:
            run_position += run_end - run_start
            run_start = page_start
        else:
            runs.pop()
        if end > run_end:
            run_end = page_end if (page_end := end + -end % PAGE_SIZE) < block_end else block_end
        runs.append((run_start - block_start, run_end - run_start))
        slices.append(slice(run_position + offset - run_start, run_position + end - run_start))
    keys = [
        (number, WHOLE_BLOCK if runs[0][1] == min(block_size, size - number * block_size) else tuple(runs))
        for number, runs in runs_by_block.items()
    ]
    return keys, slices_by_block
