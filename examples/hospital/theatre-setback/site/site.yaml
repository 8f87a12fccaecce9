time_zone: Europe/London
