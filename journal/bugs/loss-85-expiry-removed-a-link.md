# loss-85: expiry in a folder store removed a link to a subfolder, however much that held

**Found by** an independent check of 3303f0c2, from reading.

**How it showed.** An operator moves a subfolder of the store to another volume, and leaves a symbolic link. When one object in it expires, all the others go missing, until the link is put back.

**Cause.** `FolderStore.delete` removes an object's folder, and relies on that failing unless the folder is empty. Removing a link never fails so.

**Fix.** Only a real folder is removed.

**Test.** `FolderStoreTest.subfolderGoesWithItsLastObjectButALinkToOneStays`.

**Cost.** One more call of `stat` for each object that is deleted.
