import contextlib
import io
import os
import tempfile
from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.shards import trees
from wattlease.shards import pack
from wattlease.shards.pack import END, ENTRY, FILE, FOLDER, HEADER, MAGIC, PackError


def packed(path):
    with pack.open_folder(str(path)) as folder:
        return b"".join(pack.pack(folder, pack.measure(folder)))


def unpack(stream, path):
    source = io.BytesIO(stream)

    def read(count):
        if len(data := source.read(count)) < count:
            raise PackError("it ends too soon")
        return data

    with pack.open_folder(str(path)) as folder:
        pack.Unpacker(read).unpack(folder)


def entry(kind, name=b"", content=b"", mode=0o600):
    return ENTRY.pack(kind, mode, len(content), len(name)) + name + content


def archive(*entries):
    return b"".join([HEADER.pack(MAGIC, 0), *entries, entry(END)])


@pytest.fixture
def inside(tmp_path):
    (tmp_path / "inside").mkdir()
    return tmp_path / "inside"


def test_a_tree_comes_back_the_same(tmp_path, inside):
    source = tmp_path / "source"
    (source / "deep" / "empty").mkdir(parents=True)
    (source / "deep" / "big").write_bytes(os.urandom(2 * pack.CHUNK_BYTES + 1))
    (source / os.fsdecode(b"odd \xff\n")).touch(0o700)
    unpack(packed(source), inside)
    assert packed(inside) == packed(source)
    assert (inside / "deep" / "big").read_bytes() == (source / "deep" / "big").read_bytes()


def test_times_modes_links_and_holes_come_back(tmp_path, inside):
    trees.plant(tmp_path / "source")
    stream = packed(tmp_path / "source")
    unpack(stream, inside)
    assert trees.described(inside) == trees.described(tmp_path / "source")
    assert len(stream) < trees.HOLE / 16
    with pack.open_folder(str(inside)) as folder:
        pack.empty(folder)
    assert not os.listdir(inside)


def test_a_path_too_long_to_be_restored_is_refused_as_it_is_packed(inside):
    inside.joinpath(*["d" * 250] * 13).mkdir(parents=True)
    with pytest.raises(PackError, match="bytes long"):
        packed(inside)


def test_a_link_is_packed_and_never_followed(tmp_path, inside):
    (tmp_path / "private").write_text("not the job's")
    (inside / "file").symlink_to(tmp_path / "private")
    (inside / "folder").symlink_to(tmp_path)
    assert b"not the job's" not in packed(inside)


def test_a_file_that_is_rewritten_while_it_is_read_fails_the_pack(inside):
    (inside / "x").write_bytes(bytes(3 * pack.CHUNK_BYTES))
    os.utime(inside / "x", (1, 1))
    with pack.open_folder(str(inside)) as folder:
        chunks = pack.pack(folder, pack.measure(folder))
        next(chunks)
        (inside / "x").write_bytes(b"1" * 3 * pack.CHUNK_BYTES)
        with pytest.raises(PackError, match="'x' changed"):
            list(chunks)


@pytest.mark.full
@pytest.mark.skipif(os.geteuid() != 0, reason="needs files of two users")
def test_a_job_cannot_make_root_pack_other_files(tmp_path, inside):
    (tmp_path / "private").write_text("not the job's")
    os.chown(inside, 65534, 65534)
    os.link(tmp_path / "private", inside / "x")
    with pytest.raises(PackError, match="hard link"):
        packed(inside)
    (tmp_path / "swapped").symlink_to(tmp_path)
    os.lchown(tmp_path / "swapped", 65534, 65534)
    with pytest.raises(NotADirectoryError):
        packed(tmp_path / "swapped" / "inside")


@pytest.mark.parametrize("size", [1, 100])
def test_a_file_that_changes_size_fails_the_pack(inside, size):
    (inside / "x").write_bytes(bytes(10))
    with pack.open_folder(str(inside)) as folder:
        extent = pack.measure(folder)
        (inside / "x").write_bytes(bytes(size))
        with pytest.raises(PackError, match="changed"):
            list(pack.pack(folder, extent))


@pytest.mark.parametrize(
    "stream",
    [
        archive(entry(FILE, b"../out", b"x")),
        archive(entry(FILE, b"", b"x")),
        archive(entry(FILE, b"a\0b", b"x")),
        archive(entry(FOLDER, b".."), entry(FILE, b"out", b"x"), entry(END)),
        archive(entry(b"l", b"link", b"..")),
        archive(*[entry(FOLDER, b"d")] * (pack.MAX_DEPTH + 1)),
        archive(ENTRY.pack(FILE, 0, 1 << 60, 1) + b"x"),
        b"WLPACK99" + archive()[8:],
    ],
    ids=["parent", "empty", "nul", "parent folder", "link", "deep", "huge", "version"],
)
def test_a_hostile_archive_is_refused(tmp_path, inside, stream):
    with pytest.raises(PackError):
        unpack(stream, inside)
    assert os.listdir(tmp_path) == ["inside"]


def test_an_absolute_name_is_refused(tmp_path, inside):
    with pytest.raises(PackError, match="plain name"):
        unpack(archive(entry(FILE, bytes(tmp_path / "out"), b"x")), inside)


@pytest.mark.parametrize("kind", [FILE, FOLDER])
def test_a_link_already_in_the_folder_is_not_followed(tmp_path, inside, kind):
    (inside / "x").symlink_to(tmp_path / "out")
    with pytest.raises(FileExistsError):
        unpack(archive(entry(kind, b"x")), inside)
    assert os.listdir(tmp_path) == ["inside"]


def test_setuid_and_shared_write_bits_are_dropped(inside):
    unpack(archive(entry(FILE, b"x", mode=0o6777)), inside)
    assert (inside / "x").stat().st_mode & 0o7022 == 0


@settings(derandomize=True, deadline=None, database=None)
@given(
    st.lists(
        st.tuples(
            st.sampled_from([FILE, FOLDER, END, pack.SYMLINK, pack.HARD_LINK, pack.PIPE]),
            st.sampled_from([b"a", b"b", b"out"]),
            st.sampled_from([b"", b".", b"..", b"../out"]),
        )
    )
)
def test_no_link_in_an_archive_leads_the_unpacker_outside(entries):
    stream = HEADER.pack(pack.EXACT_MAGIC, 0)
    for kind, name, content in [*entries, *[(END, b"", b"")] * (len(entries) + 1)]:
        head = ENTRY.pack(kind, 0o777, len(content), len(name)) + name + pack.TIME.pack(5, 0)
        stream += entry(END) if kind == END else head + content * (kind in (FILE, pack.SYMLINK))
    with tempfile.TemporaryDirectory() as name:
        top = Path(name)
        (top / "inside").mkdir()
        (top / "out").touch(0o600)
        before = (top / "out").stat(), top.stat()
        with contextlib.suppress(PackError, FileExistsError, PermissionError):
            unpack(stream, top / "inside")
        assert ((top / "out").stat(), top.stat()) == before


@settings(derandomize=True, deadline=None, database=None)
@given(
    st.lists(
        st.builds(
            entry,
            st.sampled_from([FILE, FOLDER, END]),
            st.sampled_from([b"a", b"b", b"..", b".", b"../a", b"a/..", b""]),
            st.sampled_from([b"", b"x"]),
        )
    )
)
def test_no_archive_writes_outside(entries):
    with tempfile.TemporaryDirectory() as top:
        (Path(top) / "inside").mkdir()
        with contextlib.suppress(PackError, FileExistsError):
            unpack(archive(*entries), Path(top) / "inside")
        assert os.listdir(top) == ["inside"]
