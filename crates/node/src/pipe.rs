//! The capacity of pipes.

/// Gives a pipe the largest buffer that Linux grants by default, which halves the context switches
/// (`journal/executor-threads.md`). Any other descriptor refuses, and works as it is.
pub(crate) fn enlarge_pipe(file: impl std::os::fd::AsFd) {
    #[cfg(target_os = "linux")]
    let _ = rustix::pipe::fcntl_setpipe_size(file, 1 << 20);
}
