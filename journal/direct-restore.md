# A restore whose time follows the live data
