//! Finds a volume that is configured and not mounted yet. Its mount would hide a data directory that is created now.

use std::fs;
use std::path::{Path, PathBuf};

/// Returns the empty mount point at or above `path` that `/etc/fstab` lists, if nothing is mounted on it or
/// between it and `path`.
pub(super) fn find_unmounted_volume(path: &Path) -> Option<PathBuf> {
    let read_table = |path| Some(String::from_utf8_lossy(&fs::read(path).ok()?).into_owned());
    find_unmounted_entry(path, &read_table("/etc/fstab")?, &read_table("/proc/self/mounts")?)
}

/// A mount point with any file is in use without its volume, so its entry in `fstab` may be obsolete.
fn find_unmounted_entry(path: &Path, fstab: &str, mounts: &str) -> Option<PathBuf> {
    let path = resolve_path(path)?;
    iter_mount_points(fstab).filter_map(|mount_point| resolve_path(&mount_point)).find(|mount_point| {
        path.starts_with(mount_point)
            && !iter_mount_points(mounts)
                .any(|mounted| mounted.starts_with(mount_point) && path.starts_with(mounted))
            && has_no_file(mount_point)
    })
}

/// Returns the absolute paths in the second column of `table`, which has the format of fstab(5).
fn iter_mount_points(table: &str) -> impl Iterator<Item = PathBuf> {
    let lines = table.lines().filter(|line| !line.trim_start().starts_with('#'));
    let fields = lines.filter_map(|line| line.split_ascii_whitespace().nth(1));
    fields.filter(|field| field.starts_with('/')).map(|field| unescape_field(field).into())
}

/// Decodes the four escapes of getmntent(3).
fn unescape_field(field: &str) -> String {
    field.replace("\\040", " ").replace("\\011", "\t").replace("\\012", "\n").replace("\\134", "\\")
}

/// Resolves the symbolic links in the part of `path` that exists.
fn resolve_path(path: &Path) -> Option<PathBuf> {
    let path = std::path::absolute(path).ok()?;
    path.ancestors()
        .find_map(|ancestor| Some(ancestor.canonicalize().ok()?.join(path.strip_prefix(ancestor).ok()?)))
        .map(|path| path.components().collect())
}

/// Returns whether `directory` is known to be missing, or to contain only directories at any depth.
fn has_no_file(directory: &Path) -> bool {
    match fs::read_dir(directory) {
        Ok(mut entries) => entries.all(|entry| {
            entry.is_ok_and(|entry| {
                entry.file_type().is_ok_and(|kind| kind.is_dir()) && has_no_file(&entry.path())
            })
        }),
        Err(error) => error.kind() == std::io::ErrorKind::NotFound,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_empty_mount_point_without_its_volume_is_found() {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path().canonicalize().unwrap();
        let mount_point = root.join("a volume");
        let entry =
            format!("/dev/sdb {} ext4 nofail 0 2\n", mount_point.to_str().unwrap().replace(' ', "\\040"));
        let fstab = format!("/dev/sda / ext4 defaults 0 1\n/dev/sdc none swap sw 0 0\n\n{entry}");
        let find_entry = |name, mounts| find_unmounted_entry(&root.join(name), &fstab, mounts);
        assert_eq!(find_entry("a volume/data", ""), Some(mount_point.clone()));

        fs::create_dir_all(mount_point.join("data")).unwrap();
        std::os::unix::fs::symlink(&mount_point, root.join("link")).unwrap();
        for name in ["a volume", "a volume/data", "link/other/data"] {
            assert_eq!(find_entry(name, ""), Some(mount_point.clone()), "{name}");
            assert_eq!(find_entry(name, &entry), None, "{name}");
        }
        let lower_entry = entry.replace("volume ", "volume/data\\134 ");
        assert_eq!(find_entry("a volume/data\\/node", &lower_entry), None);
        assert_eq!(find_entry("a volume/other", &lower_entry), Some(mount_point.clone()));
        assert_eq!(find_entry("a volume 2/data", ""), None);
        assert_eq!(find_unmounted_entry(&mount_point, &format!(" #{entry}"), ""), None);
        fs::write(mount_point.join("data/file"), "").unwrap();
        assert_eq!(find_entry("a volume/other", ""), None);
    }
}
