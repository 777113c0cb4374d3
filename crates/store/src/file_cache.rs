//! A least-recently-used cache of open files, which bounds the store's descriptors and index memory.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::error::Result;

/// Has its own lock, so that loading one file delays no reader of another.
type Slot<T> = Arc<Mutex<Option<Arc<T>>>>;

/// Entries in use are never evicted, so a key never has two live values unless it is invalidated.
pub(crate) struct FileCache<T> {
    capacity: usize,
    /// Least recently used first. Capacities are small enough for a linear search.
    slots: Mutex<Vec<(u64, Slot<T>)>>,
}

impl<T> FileCache<T> {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, slots: Mutex::default() }
    }

    pub fn get_or_load(&self, key: u64, load: impl FnOnce() -> Result<T>) -> Result<Arc<T>> {
        let slot = self.get_slot(key);
        let mut value = slot.lock();
        match &*value {
            Some(value) => Ok(value.clone()),
            None => Ok(value.insert(Arc::new(load()?)).clone()),
        }
    }

    /// Returns the value of `key` if it is loaded. It neither waits for a load nor evicts a file.
    pub fn get_loaded(&self, key: u64) -> Option<Arc<T>> {
        let mut slots = self.slots.try_lock()?;
        let index = slots.iter().rposition(|entry| entry.0 == key)?;
        slots[index..].rotate_left(1);
        slots.last()?.1.try_lock()?.clone()
    }

    /// Makes the next access load the file again, also if a load is in progress.
    pub fn invalidate(&self, key: u64) {
        let slot = self.slots.lock().iter().find(|entry| entry.0 == key).map(|entry| entry.1.clone());
        if let Some(slot) = slot {
            slot.lock().take();
        }
    }

    fn get_slot(&self, key: u64) -> Slot<T> {
        let mut slots = self.slots.lock();
        let slot = match slots.iter().rposition(|entry| entry.0 == key) {
            Some(index) => slots.remove(index).1,
            None => Slot::default(),
        };
        while slots.len() >= self.capacity
            && let Some(index) = slots.iter().position(|entry| is_unused(&entry.1))
        {
            slots.remove(index);
        }
        slots.push((key, slot.clone()));
        slot
    }
}

/// Does not block: nobody else can lock a slot to which they have no reference.
fn is_unused<T>(slot: &Slot<T>) -> bool {
    Arc::strong_count(slot) == 1 && slot.lock().as_ref().is_none_or(|value| Arc::strong_count(value) == 1)
}
