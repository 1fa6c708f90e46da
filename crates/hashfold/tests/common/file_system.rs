//! A small file system that can really run out of space, without privileges.
//!
//! It is a tmpfs in the user and mount namespace of a child process. Other processes of the same
//! user reach it through `/proc/PID/root`.

use std::fs::{self, File};
use std::io::{ErrorKind, Read, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use tempfile::TempDir;

pub struct SmallFileSystem {
    /// It exits when its standard input closes, which frees the file system.
    namespace_owner: Child,
    mount_point: TempDir,
}

impl SmallFileSystem {
    pub fn create(size_bytes: u64) -> Self {
        let mount_point = tempfile::tempdir().unwrap();
        let script =
            format!(r#"mount -t tmpfs -o size={size_bytes} tmpfs "$0" && echo && exec cat"#);
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount", "sh", "-c", &script]).arg(mount_point.path());
        let namespace_owner = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut file_system = Self { namespace_owner, mount_point };
        let mut output = file_system.namespace_owner.stdout.take().unwrap();
        output.read_exact(&mut [0]).expect("`unshare --map-root-user --mount` can mount a tmpfs");
        file_system
    }

    fn get_path(&self, name: &str) -> PathBuf {
        let (pid, mount_point) = (self.namespace_owner.id(), self.mount_point.path().display());
        format!("/proc/{pid}/root{mount_point}/{name}").into()
    }

    /// Makes `link` an empty directory on this file system.
    pub fn link_directory(&self, link: &Path) {
        fs::create_dir(self.get_path("data")).unwrap();
        std::os::unix::fs::symlink(self.get_path("data"), link).unwrap();
    }

    /// Takes all free space. A node frees some by evicting its cache, so callers repeat this.
    pub fn fill_free_space(&self) {
        let mut file = File::options().create(true).append(true).open(self.get_path("filler"));
        let (file, block) = (file.as_mut().unwrap(), vec![1; 1 << 20]);
        let error = std::iter::repeat_with(|| file.write_all(&block)).find_map(Result::err);
        assert_eq!(error.map(|error| error.kind()), Some(ErrorKind::StorageFull));
    }

    pub fn release_filled_space(&self) {
        fs::remove_file(self.get_path("filler")).unwrap();
    }
}

impl Drop for SmallFileSystem {
    fn drop(&mut self) {
        // `wait` closes standard input first.
        self.namespace_owner.wait().unwrap();
    }
}
