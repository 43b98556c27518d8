import contextlib
import json

import pytest

from costage.model.errors import UsageError
from costage.model.segments import ArchiveFile
from costage.store.catalog.dump_formats import read_rows
from costage.store.catalog.dumps import DiskPaths, DumpOptions, convert_rows
from costage.store.catalog.registration import SortedFiles

MD5 = "900150983cd24fb0d6963f7d28e17f72"
SHA256 = "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad"
CTA_OBJECT = {
    "af": {"archiveId": "9", "size": "3", "storageClass": "raw", "checksum": [{"type": "ADLER32", "value": "24d0127"}]},
    "df": {"diskId": "77", "diskInstance": "eos"},
    "tf": {"vid": "V01", "copyNb": 1, "blockId": "120", "fSeq": 7},
}


def split_lines(text):
    return iter(text.splitlines(keepends=True))


def parse_dump(text, column_names=(), **options):
    unit, rows = read_rows(split_lines(text), column_names)
    return list(SortedFiles(convert_rows(unit, rows, DumpOptions(**options)), unit))


@pytest.mark.parametrize(
    "text",
    [
        "path,size,checksum,cartridge,position\n/data/a,3,024d0127,V01,7\n",
        "Path\tBytes\tADLER32\tVID\tfSeq\n/data//a\t3\t24D0127\tV01\t7\n",
        "path,size,vid,fseq,checksum\n/data/a,3,V01,7,024d0127",
        'path,checksum,vid,fseq,size\n/data/a,024d0127,V01,7,"3"',
        "path,size,checksum,vid,fseq,note\n/data/a,3,1:024d0127,V01,7,cu",
        f"path|size|checksum|vid|fseq\n/data/a|3|ADLER32:024d0127, MD5:{MD5}|V01|7\n",
        'Tape dump;;\n\nposition;tape;note;checksum;size;path;\n;;;;;\n7; V01 ;"x;y";0x024d0127;3;"/data/a";\n\n',
        "# comment\npath,size,checksum type,checksum,vid,fseq\n/data/a,3,ADLER32,24d0127,V01,7\n" * 2,
        '{"path": "/data/a", "size": 3, "checksum": "ADLER32:024D0127", "cartridge": "V01", "position": "7"}\n\n',
        json.dumps([CTA_OBJECT, CTA_OBJECT | {"tf": {"vid": "V02", "copyNb": 2, "fSeq": "1"}}], indent=1),
        json.dumps(CTA_OBJECT),
        '# by tape, position, path\npath,size,adler32,vid,fseq\n# run 7, "first\n/data/a,3,024d0127,V01,7\n# part"\n',
        "Files by tape, position, path\n#path,size,adler32,vid,fseq\n#/b,3,1,V01,8\n/data/a,3,024d0127,V01,7\n",
        'run,path,size,adler32,vid,fseq\n"# a, b",,,,,\n# 6,/b,3,1,V01,8\n"#7",/data/a,3,024d0127,V01,7\n',
        'path,size,adler32,vid,fseq,note\n/data/a,3,024d0127,V01,7,"first, and\n# second line"\n',
        "#path,size,adler32,vid,fseq\n# Path,Bytes,adler32,vid,fseq\n#### 1,2,3,4,5\n####\n/data/a,3,024d0127,V01,7\n",
        "path,size,adler32,vid,fseq" + "\n" * 50 + "# file, file\n# by tape, path, size\n/data/a,3,024d0127,V01,7\n",
        "path,size,adler32,vid,fseq\n# path, size in bytes, checksum, tape, position\n/data/a,3,024d0127,V01,7\n",
        "vid,path,size,adler32,fseq\n# Columns: vid,path,size,adler32,fseq\n#run,,,,\nV01,/data/a,3,024d0127,7\n",
        "path,size,adler32,vid,fseq\n# columns path,size,adler32,vid,fseq\n/data/a,3,024d0127,V01,7\n",
        "#run,path,size,adler32,vid,fseq\n1,/data/a,3,024d0127,V01,7\n" * 2,
    ],
)
def test_every_spelling_gives_the_same_file(text):
    disk_paths = DiskPaths(split_lines("diskId,path\n77,/data/a\n"))
    assert parse_dump(text, disk_paths=disk_paths) == [ArchiveFile("/data/a", 3, "adler32:024d0127", "V01", 7)]


@pytest.mark.parametrize(
    ("text", "options", "path", "checksum"),
    [
        ("path,size,adler32,vid,fseq\n/a,3,024d0127\n", {}, "/a", "adler32:024d0127"),
        ("mc23:a.root,0A1B-2C,024d0127,3,None\n", {"prefix": "/data"}, "/data/mc23/a.root", "adler32:024d0127"),
        ("T\tmc\ta\t024d0127\t3\t2026-01-01 10:00:00\tmc/1f/a\t2026-01-01\tA\n", {}, "/mc/1f/a", "adler32:024d0127"),
        ("T\tmc\ta\t024d0127\t3\t2026-01-01\tNone\t2026-01-01\n", {}, "/mc/a", "adler32:024d0127"),
        (f"path,size,checksum\n/a,3,{MD5.upper()}\n", {}, "/a", f"md5:{MD5}"),
        (f"path,size,adler32,sha256\n/a,3,(None),{SHA256}\n", {}, "/a", f"sha256:{SHA256}"),
        (f"path,size,checksum\n/a,3,2:{MD5}\n", {}, "/a", f"md5:{MD5}"),
        ("path,size,adler32\n/a,3,38600999\n", {"is_decimal": True}, "/a", "adler32:024d0127"),
        ('{"path": "/a", "size": 3, "adler32": 38600999}', {"is_decimal": True}, "/a", "adler32:024d0127"),
        ("path,size,adler32\n/a,3,024a0126\n", {"has_zero_seed": True}, "/a", "adler32:024d0127"),
    ],
)
def test_formats_and_options(text, options, path, checksum):
    assert parse_dump(text, **options) == [ArchiveFile(path, 3, checksum)]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("path,size,checksum\n/a,3,1\n\n/b,3,xyz\n", "line 4: invalid adler32 checksum 'xyz'"),
        ("path,size,checksum\n/a,-3,1\n/b,3\n", "line 2: invalid size '-3'.*\nline 3: found 2 columns"),
        ("path,size,checksum\n/a,1,234,1\n", "line 2: found 4 columns"),
        ("path,size\n/a,3\n", "line 2: the checksum is missing"),
        ("path,size,size,checksum\n/a,3,4,1\n", "'size' appears 2 times"),
        ("path,size,checksum\na,3,1\n", "line 2: .*--prefix"),
        ("path,size,checksum\n/outputs/demo/a,3,1\n", "line 2: .*outside /outputs"),
        ("path,size,checksum\n/a/../b,3,1\n", "line 2: .*'..' is not allowed"),
        ('path,size,checksum\n"/a,3,1\n', "line 2: unexpected end of data"),
        ("path,size,checksum\n/a,3,1\n/a,4,1\n", "line 3: /a has another size or checksum in line 2"),
        ("path,size,checksum\n/a/b,3,1\n/a.x,3,1\n/a,4,1\n", "line 2: /a is a directory here, but a file in line 4"),
        ("mc:a,guid,024d0127,1.234 GB,10\n", "line 1: invalid size '1.234 GB'"),
        ("mc:a,guid,None,3,10\n", "line 1: the checksum is missing"),
        ('{"path": "/a", "size": 3, "adler32": 12345678}', "line 1: .*--adler32-radix 10"),
        ('{"path": "/a", "size": 3, "adler32": "1"}\n{"path": ', "line 2: expected one JSON object a line"),
        (json.dumps([CTA_OBJECT]), "element 1: diskId 77 has no path: give --namespace"),
        ("path,size,checksum\n", "lists no file"),
        ("", "empty"),
        ("/a,3,1\n", "expected a header"),
        ("path,size,checksum,vid,fseq\n/a,3,024d\n/b,3,1,T,1\n", "line 2: the checksum may be truncated.* 3 of 5"),
        ("path,checksum,size,note\n/a,1,12\n", "line 2: the size may be truncated"),
        ("vid,path,size,checksum\nT,/a,3,1\n#N/A,/b,3,1\n", "line 3: .* may be a comment or a row"),
        ("path,size,checksum\n/a,3,1\n#REF!,3,1\n", "line 3: .* may be a comment or a row"),
        ("path,size,checksum,vid\n/a,3,1,#N/A\n", "line 2: invalid cartridge '#N/A'"),
        ('path\tsize\tadler32\tnote\n/a\t3\t1\t"\n/b\t3\t1\t"\n', "line 2: a quoted value ends only in line 3"),
        ('note,path,size,adler32\n",/a,3,1\n",/b,3,1\n', "line 2: a quoted value ends only in line 3"),
        ("/a,3,1\npath,size,checksum\n/b,3,1\n", "line 1: found a row above the header"),
        ("date | path | size | adler32\n1 | /a | 3 | 1\n#### | /b | 3 | 1\n", "line 3: .* may be a comment or a row"),
        ("#path,size,adler32\n/a,3,1\n#path,adler32,size\n/b,1,3\n", "line 3: .* header with other columns"),
        ("path,size,fseq,adler32\n/a,3,7,1\n# path,fseq,size,adler32\n/b,8,3,1\n", "line 3: .* header with other"),
        ("#size,path,adler32\n3,/a,1\npath,size,adler32\n/b,3,1\n", "line 2: found a row above the header"),
        ("size,path,adler32\n3,/a,1\n#N/A,run/b,024d0127\n", "line 3: .* may be a comment or a row"),
        ("date,size,path,adler32\n1,3,/a,1\n#### ,####,b,#N/A\n", "line 3: .* may be a comment or a row"),
        ("a.root,0,1\npath,size,checksum\n/b,3,1\n", "line 1: found a row above the header"),
        ("3,b,024d0127\nsize,path,adler32\n3,/a,1\n", "line 1: found a row above the header"),
        ("path,size,adler32\n/a,3,1\n# Columns: path,adler32,size\n/b,1,3\n", "line 3: .* header with other columns"),
        ("path,size,adler32\n/a,3,1\n# columns path,adler32,size\n/b,1,3\n", "line 3: .* header with other columns"),
        ("# columns size,path,adler32\n3,/a,1\npath,size,adler32\n/b,3,1\n", "line 2: found a row above the header"),
        ("# Columns: size,path,adler32\n3,/a,1\npath,size,adler32\n/b,3,1\n", "line 2: found a row above the header"),
        ("path,size,adler32\n/a,3,1\n# path,checksum,size\n/b,1,3\n", "line 3: .* header with other columns"),
        ("path,size,checksum,adler32\n/a,3,1,2\n", "line 2: the checksum '1' contradicts the adler32 '2'"),
    ],
)
def test_bad_input_names_its_line_and_cause(text, message):
    with pytest.raises(UsageError, match=message):
        parse_dump(text)


@pytest.mark.parametrize(
    "text",
    [
        "path,checksum,size\n/a,024d0127,1234\n/b,024d0127,1234\n",
        "size;checksum;path\r\n1234;024d0127;/a.root\r\n1234;024d0127;/b.root\r\n",
        f"path,size,checksum\n/a,3,{SHA256}\n/b,3,{SHA256}\n".replace("/a,3,", "/a,3,sha256:"),
        "path\tsize\tadler32\tvid\tfseq\n/a\t3\t024d0127\tV01\t17\n",
        "T\tmc\ta\t024d0127\t3\t2026-01-01\tmc/1f/a\t2026-01-01\tA\n",
        "mc:a.root,0A1B,024d0127,1234,10\n",
        '{"path": "/a", "adler32": "024d0127", "size": 1234}\n',
    ],
)
def test_dump_that_is_cut_anywhere_gives_no_wrong_file(text):
    expected_files = set(parse_dump(text))
    for length in range(len(text)):
        with contextlib.suppress(UsageError):
            assert set(parse_dump(text[:length])) <= expected_files, text[:length]


@pytest.mark.parametrize("text", ["diskId,path\n7,/a.root\n8,/b.root\n", "path,diskId\n/a.root,71\n/b.root,8\n"])
def test_namespace_that_is_cut_anywhere_gives_no_wrong_path(text):
    whole_paths = DiskPaths(split_lines(text))
    for length in range(len(text)):
        with contextlib.suppress(UsageError):
            paths = DiskPaths(split_lines(text[:length]))
            assert all(paths.get_path(key) in (None, whole_paths.get_path(key)) for key in ("7", "71", "8"))


def test_namespace_with_a_second_column_order_is_refused():
    with pytest.raises(UsageError, match=r"line 3: .* header with other columns"):
        DiskPaths(split_lines("diskId,path,link\n1,/a,/b\ndiskId,link,path\n2,/c,/d\n"))


@pytest.mark.parametrize(
    "comment",
    [
        "# cols path,adler32,size",
        "# Spalten path adler32 size",
        "#order=path;adler32;size",
        "# next: lfn, adler, bytes",
    ],
)
def test_comment_that_may_be_another_header_is_refused(comment):
    with pytest.raises(UsageError, match=r"line 3: .*--columns"):
        parse_dump(f"path,size,adler32\n/a,3,1\n{comment}\n/b,1,3\n")


@pytest.mark.parametrize("header", ["", "LFN|Bytes|owner|Adler\n"])
def test_explicit_columns_need_no_header_and_ignore_comments(header):
    text = f"{header}/a|3|x|1\n# sorted by size, path, checksum\n/b|3|y|1\n"
    assert parse_dump(text, ["path", "size", "-", "adler32"]) == [
        ArchiveFile(path, 3, "adler32:00000001") for path in ("/a", "/b")
    ]


@pytest.mark.parametrize(
    ("column_names", "message"),
    [(["path", "size"], "invalid --columns"), (["path", "adler32", "size"], "line 1: .*other columns")],
)
def test_explicit_columns_must_be_complete_and_agree_with_a_header(column_names, message):
    with pytest.raises(UsageError, match=message):
        parse_dump("path,size,adler32\n/a,3,1\n", column_names)
