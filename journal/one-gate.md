# One gate for changes
