//! Parses fstab(5) and the kernel's `mountinfo` as mount(8) does. Paths are bytes, in any encoding.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

/// A line of `mountinfo`.
pub(super) struct Mount<'a> {
    device: &'a [u8],
    /// The directory of the file system that appears at `mount_point`.
    pub(super) root: PathBuf,
    pub(super) mount_point: PathBuf,
}

impl Mount<'_> {
    /// Returns whether `outer` has the same directory at this mount point, as for systemd's `ReadWritePaths=`.
    pub(super) fn is_self_bind(&self, outer: &Self) -> bool {
        self.device == outer.device
            && self.mount_point != outer.mount_point
            && self
                .mount_point
                .strip_prefix(&outer.mount_point)
                .is_ok_and(|suffix| outer.root.join(suffix) == self.root)
    }
}

pub(super) fn parse_mountinfo(table: &[u8]) -> impl Iterator<Item = Mount<'_>> {
    split_table(table).filter_map(|fields| match fields[..] {
        [_, _, device, root, mount_point, ..] => {
            Some(Mount { device, root: decode_path(root), mount_point: decode_path(mount_point) })
        }
        _ => None,
    })
}

/// A valid line of `fstab`.
pub(super) struct FstabEntry {
    pub(super) source: PathBuf,
    /// A relative one is resolved as at boot.
    pub(super) mount_point: PathBuf,
    /// The btrfs option `subvol=`, as an absolute path.
    pub(super) subvolume: Option<PathBuf>,
}

pub(super) fn parse_fstab(table: &[u8]) -> impl Iterator<Item = FstabEntry> {
    let is_number = |field: &&[u8]| str::from_utf8(field).is_ok_and(|text| text.parse::<i64>().is_ok());
    split_table(table).filter_map(move |fields| match fields[..] {
        [source, mount_point, kind, ..]
            if kind != b"swap" && fields.iter().skip(4).take(2).all(is_number) =>
        {
            let options = fields.get(3).copied().unwrap_or_default().split(|&byte| byte == b',');
            let subvolume = options.filter_map(|option| option.strip_prefix(b"subvol=")).next_back();
            Some(FstabEntry {
                source: decode_path(source),
                mount_point: Path::new("/").join(decode_path(mount_point)),
                subvolume: subvolume.map(|path| Path::new("/").join(decode_path(path))),
            })
        }
        _ => None,
    })
}

/// Returns the fields of each line that is no comment. Only spaces and tabs separate them.
fn split_table(table: &[u8]) -> impl Iterator<Item = Vec<&[u8]>> {
    let lines = table.split(|&byte| byte == b'\n').map(|line| line.strip_suffix(b"\r").unwrap_or(line));
    lines
        .map(|line| {
            Vec::from_iter(line.split(|byte| b" \t".contains(byte)).filter(|field| !field.is_empty()))
        })
        .filter(|fields| fields.first().is_some_and(|field| field[0] != b'#'))
}

/// Decodes each backslash that precedes three octal digits.
fn decode_path(mut field: &[u8]) -> PathBuf {
    let mut bytes = Vec::new();
    loop {
        let (byte, length) = match *field {
            [b'\\', high @ b'0'..=b'7', middle @ b'0'..=b'7', low @ b'0'..=b'7', ..] => {
                ((high & 7) << 6 | (middle & 7) << 3 | low & 7, 4)
            }
            [byte, ..] => (byte, 1),
            [] => return OsString::from_vec(bytes).into(),
        };
        bytes.push(byte);
        field = &field[length..];
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `findmnt --tab-file` of util-linux 2.38 accepts the same lines, and decodes the same paths.
    #[test]
    fn fstab_is_parsed_as_mount_does() {
        let table =
            b"a /caf\\303\\251\\050\\9 ext4\r\n  # b /comment ext4\nc /latin\xe9\x0c1\text4 ro 0 2\r\n\
            d /no-type\ne /bad-pass ext4 ro 0 x\nf relative ext4 ro 0 2 # note\ng /swap swap sw";
        let mount_points =
            Vec::from_iter(parse_fstab(table).map(|entry| entry.mount_point.into_os_string().into_vec()));
        assert_eq!(mount_points, ["/café(\\9".as_bytes(), b"/latin\xe9\x0c1", b"/relative"]);
    }
}
