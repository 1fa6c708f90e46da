# A store stayed unreadable after a failed undo

Without symbolic links, a commit whose undo failed too removed the directories that it had created. Each later recovery then failed to
sync them, before it restored the metadata. It now skips them. A test fails all operations from every second one onwards.
