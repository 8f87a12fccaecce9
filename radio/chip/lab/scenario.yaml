duration: 1h
