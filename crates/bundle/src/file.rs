//! The bundle file: the genesis, perhaps a base, whole packs in causal order, and the cut that they make.

use std::fs::File;
use std::io::{BufReader, BufWriter, ErrorKind, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use ogv_core::{Code, Cut, Error, Pack, Position, Result, Signed, codec, fail, limits};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

const MAGIC: &[u8; 8] = b"ogvbundl";
pub const BUNDLE_FORMAT: u8 = 1;
/// As many as Linux follows.
const LINKS: usize = 40;
const BUFFER_BYTES: usize = 1 << 20;
/// A length and a checksum.
const FRAME_HEAD: usize = 8;
/// The first byte of a [`Record::End`].
const END: u8 = 2;
/// One place in a trillion looks like the last frame by chance. A crafted file has millions, each with a checksum to work out.
const ENDS_TRIED: usize = 4;

#[derive(Serialize, Deserialize)]
enum Record {
    Genesis(Bytes),
    /// As releases before 0.4 wrote a pack.
    Untimed(Position, Cut, Vec<Bytes>),
    End(Cut),
    Pack(Pack),
    Base(Base),
}

/// The earlier bundle that one goes on from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Base {
    /// The packs that are left out.
    pub cut: Cut,
    /// Only for messages, as files can be renamed.
    pub name: String,
}

/// Adds `pack` to `cut`, if it is its stream's next and `cut` holds what it rests on.
fn extend(cut: &mut Cut, pack: &Pack) -> Result<()> {
    let (stream, number) = (pack.position.stream, pack.position.number);
    if number != cut.get(stream) + 1 || !cut.covers(&pack.rests_on) {
        fail!(Corrupt, "pack {number} of stream {stream:?} is repeated, or lacks a pack that it rests on");
    }
    cut.add(pack.position);
    Ok(())
}

/// Writes beside the path, so that an export that fails never replaces a good backup.
pub struct Writer {
    out: BufWriter<NamedTempFile>,
    path: PathBuf,
    cut: Cut,
}

impl Writer {
    pub fn create(path: &Path, genesis: &Signed) -> Result<Self> {
        let path = follow_links(std::path::absolute(path)?)?;
        if path.metadata().is_ok_and(|found| !found.is_file()) {
            fail!(Invalid, "it is not a regular file; give a file's name");
        }
        let mut out = BufWriter::with_capacity(BUFFER_BYTES, NamedTempFile::new_in(directory_of(&path))?);
        out.write_all(MAGIC)?;
        out.write_all(&[BUNDLE_FORMAT])?;
        let mut writer = Self { out, path, cut: Cut::default() };
        writer.write(&Record::Genesis(genesis.bytes.clone()))?;
        Ok(writer)
    }

    /// A bundle of only the packs that are beyond `base`.
    pub fn create_on(path: &Path, genesis: &Signed, base: &Base) -> Result<Self> {
        let mut writer = Self { cut: base.cut.clone(), ..Self::create(path, genesis)? };
        writer.write(&Record::Base(base.clone()))?;
        Ok(writer)
    }

    pub fn add(&mut self, pack: Pack) -> Result<()> {
        extend(&mut self.cut, &pack)?;
        self.write(&Record::Pack(pack))
    }

    /// Makes the bundle durable under its name, and returns its size.
    pub fn finish(mut self) -> Result<u64> {
        self.write(&Record::End(self.cut.clone()))?;
        let draft = self.out.into_inner().map_err(|failed| failed.into_error())?;
        draft.as_file().sync_all()?;
        let file = draft.persist(&self.path).map_err(|failed| failed.error)?;
        File::open(directory_of(&self.path))?.sync_all()?;
        Ok(file.metadata()?.len())
    }

    fn write(&mut self, record: &Record) -> Result<()> {
        let record = codec::encode(record);
        let frame = [record.len() as u32, crc32fast::hash(&record)].map(u32::to_le_bytes);
        self.out.write_all(frame.as_flattened())?;
        Ok(self.out.write_all(&record)?)
    }
}

/// The file that `path` names, which need not exist yet.
fn follow_links(mut path: PathBuf) -> Result<PathBuf> {
    for _ in 0..LINKS {
        let Ok(target) = path.read_link() else { return Ok(path) };
        path = directory_of(&path).join(target);
    }
    fail!(Invalid, "its symbolic links form a loop; give a file's name")
}

fn directory_of(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}

/// Yields a bundle's packs. It ends without an error only if the file is whole.
pub struct Reader {
    pub genesis: Signed,
    base: Option<Base>,
    /// What was read in the look for a base.
    first: Option<Result<Record>>,
    input: BufReader<File>,
    path: PathBuf,
    cut: Cut,
    ended: bool,
}

impl Reader {
    pub fn open(path: &Path) -> Result<Self> {
        let start = || {
            let mut input = BufReader::with_capacity(BUFFER_BYTES, File::open(path)?);
            let genesis = read_start(&mut input)?;
            let (base, first) = match read_record(&mut input) {
                Ok(Record::Base(base)) => (Some(base), None),
                first => (None, Some(first)),
            };
            let cut = base.as_ref().map(|base| base.cut.clone()).unwrap_or_default();
            Ok(Self { genesis, base, first, input, path: path.into(), cut, ended: false })
        };
        start().map_err(|cause| explain(path, cause))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// `None` for a full bundle.
    pub fn base(&self) -> Option<&Base> {
        self.base.as_ref()
    }

    /// The cut that it makes with its base. Only the end of the file is read, so damage before that goes unseen.
    pub fn end(&self) -> Result<Cut> {
        read_end(self.input.get_ref()).map_err(|cause| explain(&self.path, cause))
    }

    /// Where the next pack starts.
    pub(crate) fn offset(&mut self) -> Result<u64> {
        if self.first.take().is_some() {
            self.input.rewind()?;
            read_start(&mut self.input)?;
        }
        Ok(self.input.stream_position()?)
    }

    /// Reads a pack again.
    pub(crate) fn pack_at(&mut self, offset: u64) -> Result<Pack> {
        // Past the buffer, which each jump would fill anew.
        let mut file = self.input.get_ref();
        let mut read = || {
            file.seek(SeekFrom::Start(offset))?;
            match read_record(&mut file)? {
                Record::Pack(pack) => Ok(pack),
                Record::Untimed(position, rests_on, ops) => Ok(Pack { position, rests_on, ops, time: None }),
                _ => fail!(Corrupt, "it has changed while it was read"),
            }
        };
        read().map_err(|cause| explain(&self.path, cause))
    }

    fn next_pack(&mut self) -> Result<Option<Pack>> {
        match self.first.take().unwrap_or_else(|| read_record(&mut self.input))? {
            Record::Pack(pack) => extend(&mut self.cut, &pack).map(|()| Some(pack)),
            Record::Untimed(position, rests_on, ops) => {
                let pack = Pack { position, rests_on, ops, time: None };
                extend(&mut self.cut, &pack).map(|()| Some(pack))
            }
            Record::Genesis(_) => fail!(Corrupt, "it holds a second genesis"),
            Record::Base(_) => fail!(Corrupt, "it names a base after its start"),
            Record::End(cut) if cut != self.cut => fail!(Corrupt, "it lacks packs that its end lists"),
            Record::End(_) if self.input.read(&mut [0])? > 0 => fail!(Corrupt, "bytes follow its end"),
            Record::End(_) => Ok(None),
        }
    }
}

impl Iterator for Reader {
    type Item = Result<Pack>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.ended {
            return None;
        }
        let next = self.next_pack().map_err(|cause| explain(&self.path, cause)).transpose();
        self.ended = !matches!(next, Some(Ok(_)));
        next
    }
}

fn explain(path: &Path, cause: Error) -> Error {
    let advice = if cause.code == Code::Corrupt { "; use another copy, or export it again" } else { "" };
    Error::new(cause.code, format!("cannot read the bundle {}: {cause}{advice}", path.display()))
}

fn read_start(input: &mut impl Read) -> Result<Signed> {
    let mut start = Vec::new();
    input.take(MAGIC.len() as u64 + 1).read_to_end(&mut start)?;
    match start.strip_prefix(MAGIC) {
        Some([BUNDLE_FORMAT]) => {}
        Some([format]) => fail!(
            UnsupportedVersion,
            "bundle format {format} is not supported: this release has {BUNDLE_FORMAT}; upgrade ogv"
        ),
        _ => fail!(Malformed, "it does not start as one; give a file made by `ogv bundle export`"),
    }
    match read_record(input)? {
        Record::Genesis(bytes) => Signed::decode(bytes),
        _ => fail!(Corrupt, "it does not start with a genesis"),
    }
}

/// The last frame is the one whose length reaches just to the end of the file, and whose checksum fits.
fn read_end(file: &File) -> Result<Cut> {
    let found = file.metadata()?;
    if !found.is_file() {
        fail!(Invalid, "a link of a chain must be a regular file");
    }
    for most in [1 << 12, BUFFER_BYTES, FRAME_HEAD + limits::FRAME_BYTES] {
        let mut tail = vec![0; found.len().min(most as u64) as usize];
        let start = found.len() - tail.len() as u64;
        file.read_exact_at(&mut tail, start)?;
        let frames = (0..tail.len().saturating_sub(FRAME_HEAD)).rev().map(|at| &tail[at..]);
        let may_be_last = |frame: &&[u8]| {
            frame[FRAME_HEAD] == END && frame.starts_with(&((frame.len() - FRAME_HEAD) as u32).to_le_bytes())
        };
        for mut frame in frames.filter(may_be_last).take(ENDS_TRIED) {
            if let Ok(Record::End(cut)) = read_record(&mut frame) {
                return Ok(cut);
            }
        }
    }
    fail!(Corrupt, "it is cut short, or its end is damaged")
}

fn read_record(input: &mut impl Read) -> Result<Record> {
    let mut fill = |buffer: &mut [u8]| match input.read_exact(buffer) {
        Err(cause) if cause.kind() == ErrorKind::UnexpectedEof => fail!(Corrupt, "it is cut short"),
        other => other.map_err(Error::from),
    };
    let mut frame = [[0; 4]; 2];
    fill(frame.as_flattened_mut())?;
    let [length, checksum] = frame.map(u32::from_le_bytes);
    if length as usize > limits::FRAME_BYTES {
        fail!(Corrupt, "it is damaged: a record claims {length} bytes");
    }
    let mut record = vec![0; length as usize];
    fill(&mut record)?;
    match (crc32fast::hash(&record) == checksum).then(|| codec::decode(&record)) {
        Some(Ok(record)) => Ok(record),
        _ => fail!(Corrupt, "it is damaged: a record fails its checksum"),
    }
}

#[test]
fn a_file_with_many_false_ends_is_refused_at_once() {
    const STEP: usize = FRAME_HEAD + 1;
    let mut file = tempfile::tempfile().unwrap();
    // A checksum of each would take many minutes.
    let frame =
        |left: usize| [&((left * STEP - FRAME_HEAD) as u32).to_le_bytes()[..], &[0; 4], &[END]].concat();
    file.write_all(&Vec::from_iter((1..=1 << 20).rev().flat_map(frame))).unwrap();
    assert_eq!(read_end(&file).unwrap_err().code, Code::Corrupt);
}
