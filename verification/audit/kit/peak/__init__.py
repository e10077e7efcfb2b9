"""Drives the Java programs in the folder `peak`, which record and check millions of messages a second."""
