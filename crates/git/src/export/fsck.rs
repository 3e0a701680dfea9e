//! What `git fsck` demands of the two files that Git itself reads from a tree. Hosts refuse a push that fails it, and
//! a commit stays in its branch for good.

use gix::bstr::ByteSlice;
use gix::validate::path::component::{self, Error::DotGitDir, Error::SymlinkedGitModules, Mode::Symlink};
use ogv_core::{Entry, Mode};

const NAME_RULES: component::Options =
    component::Options { protect_windows: false, protect_hfs: true, protect_ntfs: true };
const ATTRIBUTES_BYTES: usize = 100 << 20;
const ATTRIBUTES_LINE_BYTES: usize = 2047;

/// Whether a tree may have this name at all.
pub fn allows_name(name: &[u8]) -> bool {
    gix::validate::path::component(name.as_bstr(), None, NAME_RULES).is_ok() && !is_dot_git(name)
}

/// In looking for a name that macOS would take for one of its own, Git stops at the first byte that is not UTF-8.
fn readable(name: &[u8]) -> &str {
    let valid = name.utf8_chunks().next().map_or("", |chunk| chunk.valid());
    valid.split(['\u{fffe}', '\u{ffff}']).next().unwrap_or_default()
}

fn is_dot_git(name: &[u8]) -> bool {
    let is = |name: &[u8], rules| {
        matches!(gix::validate::path::component(name.as_bstr(), None, rules), Err(DotGitDir))
    };
    name.split(|&byte| byte == b'\\').any(|part| is(part, NAME_RULES))
        || is(readable(name).as_bytes(), component::Options { protect_ntfs: false, ..NAME_RULES })
}

/// Whether Git may object to this file.
pub fn reads(entry: &Entry) -> bool {
    entry
        .path
        .0
        .split(|&byte| byte == b'/')
        .any(|part| is_modules(part) || is_attributes(part) || is_dot_git(part))
}

/// Why Git rejects a tree with this file, if it does.
pub fn objection(entry: &Entry, bytes: &[u8]) -> Option<&'static str> {
    let mut parts = entry.path.0.rsplit(|&byte| byte == b'/');
    let name = parts.next()?;
    if entry.path.0.split(|&byte| byte == b'/').any(is_dot_git) {
        Some("it takes a part of its path for `.git`")
    } else if parts.any(|directory| is_modules(directory) || is_attributes(directory)) {
        Some("no directory may be named `.gitmodules` or `.gitattributes`")
    } else if is_modules(name) {
        if entry.mode == Mode::Symlink { Some("it may not be a link") } else { objection_to_modules(bytes) }
    } else if is_attributes(name) && entry.mode != Mode::Symlink {
        let is_long = |line: &[u8]| line.len() > ATTRIBUTES_LINE_BYTES;
        (bytes.len() > ATTRIBUTES_BYTES || bytes.split(|&byte| byte == b'\n').any(is_long))
            .then_some("it may have 100 MiB, in lines of 2,047 bytes")
    } else {
        None
    }
}

/// In any spelling that some disk takes for it.
fn is_modules(name: &[u8]) -> bool {
    name.split(|&byte| byte == b'\\').chain([readable(name).as_bytes()]).any(|part| {
        let checked = gix::validate::path::component(part.as_bstr(), Some(Symlink), NAME_RULES);
        matches!(checked, Err(SymlinkedGitModules))
    })
}

fn is_attributes(name: &[u8]) -> bool {
    let is_invisible = |letter: &char| matches!(letter, '\u{200c}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{206a}'..='\u{206f}' | '\u{feff}');
    let seen =
        readable(name).chars().take_while(|&letter| letter != ':').filter(|letter| !is_invisible(letter));
    let seen = String::from_iter(seen).to_ascii_lowercase();
    let seen = seen.trim_end_matches(['.', ' ']);
    seen == ".gitattributes"
        || seen.len() == 8 && ["gitatt~", "gi7d29~"].iter().any(|it| seen.starts_with(it))
}

fn objection_to_modules(bytes: &[u8]) -> Option<&'static str> {
    let source = gix::config::file::Metadata::api();
    let Ok(file) = gix::config::File::from_bytes_no_includes(bytes, source, Default::default()) else {
        return Some("it is not in the syntax of `git config`");
    };
    file.sections_by_name("submodule")?.find_map(|section| {
        let name = section.header().subsection_name()?;
        let any = |key, is_bad: fn(&[u8]) -> bool| section.values(key).iter().any(|value| is_bad(value));
        if name.is_empty() || name.split(is_slash).any(|part| part == b"..") {
            Some("a submodule's name is empty or has a `..` part")
        } else if any("path", |path| path.starts_with(b"-")) {
            Some("a submodule's path starts with `-`")
        } else if any("update", |update| update.starts_with(b"!")) {
            Some("a submodule's `update` is a command")
        } else {
            any("url", is_unsafe_url).then_some("a submodule's URL is malformed or unsafe")
        }
    })
}

fn is_unsafe_url(url: &[u8]) -> bool {
    let has_newline = url.contains(&b'\n') || url.to_ascii_lowercase().contains_str("%0a");
    let (mut rest, mut climbs) = (url, false);
    while let Some(slash @ (1 | 2)) = rest.iter().position(is_slash)
        && rest[..slash].iter().all(|&byte| byte == b'.')
    {
        (rest, climbs) = (&rest[slash + 1..], climbs || slash == 2);
    }
    if rest.len() < url.len() || url.starts_with(b"git://") {
        return has_newline || climbs && matches!(rest.first(), Some(b':' | b'/'));
    }
    let for_curl = ["http", "https", "ftp", "ftps"].iter().find_map(|scheme| {
        let after = url.strip_prefix(scheme.as_bytes())?;
        after.strip_prefix(b"::").or(after.starts_with(b"://").then_some(url))
    });
    url.starts_with(b"-") || for_curl.is_some_and(|url| has_newline || !is_well_formed(url))
}

/// As Git's `url_normalize` has it, which is stricter than a browser.
fn is_well_formed(url: &[u8]) -> bool {
    let Some((scheme, rest)) = url.split_once_str("://") else { return false };
    let (authority, rest) = rest.split_at(rest.find_byteset("/?#").unwrap_or(rest.len()));
    let place = authority.split_once_str("@").map_or(authority, |(_user, place)| place);
    let (host, port) =
        place.rsplit_once_str(":").filter(|(_, port)| !port.contains(&b']')).unwrap_or((place, b""));
    let is_of =
        |text: &[u8], others: &[u8]| text.iter().all(|it| it.is_ascii_alphanumeric() || others.contains(it));
    let is_port =
        port.iter().all(u8::is_ascii_digit) && port.to_str_lossy().parse::<u16>().is_ok_and(|it| it > 0);
    let is_escape = |after: &[u8]| after.get(..2).is_some_and(|it| it.iter().all(u8::is_ascii_hexdigit));
    let path = rest[..rest.find_byteset("?#").unwrap_or(rest.len())].to_ascii_lowercase().replace("%2e", ".");
    let depth = path.split_str("/").skip(1).try_fold(0_usize, |depth, part| match part {
        b".." => depth.checked_sub(1),
        b"." => Some(depth),
        _ => Some(depth + 1),
    });
    scheme.first().is_some_and(u8::is_ascii_alphabetic)
        && is_of(scheme, b"+.-")
        && !host.is_empty()
        && is_of(host, b".-_[:]")
        && (port.is_empty() || is_port)
        && url.split_str("%").skip(1).all(is_escape)
        && depth.is_some()
}

fn is_slash(byte: &u8) -> bool {
    matches!(byte, b'/' | b'\\')
}
