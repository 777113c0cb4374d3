//! Finds a volume that is configured and not mounted yet. Its mount would hide a data directory that is created now.

use std::fs;
use std::path::{Path, PathBuf};

use super::mount_tables::{FstabEntry, parse_fstab, parse_mountinfo};

/// Returns the empty mount point at or above `path` that `/etc/fstab` lists, if nothing is mounted on it or
/// between it and `path`.
pub(super) fn find_unmounted_volume(path: &Path) -> Option<PathBuf> {
    find_unmounted_entry(path, &fs::read("/etc/fstab").ok()?, &fs::read("/proc/self/mountinfo").ok()?)
}

/// A mount point with any file is in use without its volume, so its entry in `fstab` may be obsolete.
fn find_unmounted_entry(path: &Path, fstab: &[u8], mountinfo: &[u8]) -> Option<PathBuf> {
    let path = resolve_path(path)?;
    let mounts =
        Vec::from_iter(parse_mountinfo(mountinfo).filter(|mount| path.starts_with(&mount.mount_point)));
    let volumes =
        Vec::from_iter(mounts.iter().filter(|mount| !mounts.iter().any(|outer| mount.is_self_bind(outer))));
    parse_fstab(fstab).find_map(|FstabEntry { source, mount_point, subvolume }| {
        // An entry that binds a directory onto itself hides nothing.
        resolve_path(&mount_point).filter(|resolved_path| {
            source != mount_point
                && path.starts_with(resolved_path)
                && !volumes.iter().any(|volume| volume.mount_point.starts_with(resolved_path))
                // A subvolume at its own path looks like a self-bind, and has the same files as one.
                && !mounts.iter().any(|mount| {
                    mount.mount_point == *resolved_path && Some(&mount.root) == subvolume.as_ref()
                })
                && has_no_file(resolved_path)
        })
    })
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
        let field = mount_point.to_str().unwrap().replace(' ', "\\040");
        let entry = format!("/dev/sdb {field} ext4 nofail 0 2\n");
        let mount = format!("2 1 8:16 / {field} rw - ext4 /dev/sdb rw\n");
        let fstab = format!("/dev/sda / ext4 defaults 0 1\n/dev/sdc none swap sw 0 0\n\n{entry}");
        let find_entry =
            |name, mounts: &str| find_unmounted_entry(&root.join(name), fstab.as_bytes(), mounts.as_bytes());
        assert_eq!(find_entry("a volume/data", ""), Some(mount_point.clone()));

        fs::create_dir_all(mount_point.join("data")).unwrap();
        std::os::unix::fs::symlink(&mount_point, root.join("link")).unwrap();
        for name in ["a volume", "a volume/data", "link/other/data"] {
            assert_eq!(find_entry(name, ""), Some(mount_point.clone()), "{name}");
            assert_eq!(find_entry(name, &mount), None, "{name}");
        }
        let lower_entry = mount.replace("volume ", "volume/data\\134 ");
        assert_eq!(find_entry("a volume/data\\/node", &lower_entry), None);
        assert_eq!(find_entry("a volume/other", &lower_entry), Some(mount_point.clone()));
        assert_eq!(find_entry("a volume 2/data", ""), None);
        assert_eq!(find_unmounted_entry(&mount_point, format!(" #{entry}").as_bytes(), b""), None);

        let self_bind = format!(
            "1 0 8:0 /@ / rw\n3 1 8:0 /@{field} {field} rw\n4 3 8:0 /@{field}/data {field}/data rw\n"
        );
        assert_eq!(find_entry("a volume/data", &self_bind), Some(mount_point.clone()));
        assert_eq!(find_entry("a volume/data", &format!("{self_bind}{mount}{mount}")), None);
        assert_eq!(
            find_entry("a volume/data", &format!("1 0 8:0 / / rw\n3 1 8:0 /other {field} rw\n")),
            None
        );
        assert_eq!(
            find_unmounted_entry(&mount_point, format!("{field} {field} none bind").as_bytes(), b""),
            None
        );
        for (subvolume, is_mounted) in
            [(format!("@{field}"), true), (format!("/@{field}/"), true), ("@data".into(), false)]
        {
            let entry = format!("/dev/sda {field} btrfs noatime,subvol={subvolume} 0 0");
            let result = find_unmounted_entry(&mount_point, entry.as_bytes(), self_bind.as_bytes());
            assert_eq!(result.is_none(), is_mounted, "{subvolume}");
        }
        fs::write(mount_point.join("data/file"), "").unwrap();
        assert_eq!(find_entry("a volume/other", ""), None);
    }
}
