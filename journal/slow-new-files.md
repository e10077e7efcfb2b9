# Slow new files
