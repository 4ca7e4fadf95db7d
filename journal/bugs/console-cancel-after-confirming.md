# In the console, Cancel after confirming closed the dialog, and the action still ran

- **Found by:** a model tester.
- **How it showed:** the page went on showing a conflict as open after its resolve had been written.
- **Cause:** the dialog could be closed while its request was under way, and the page reloaded at that moment.
- **Fix:** Cancel and Esc do nothing until the outcome is known.
- **Cost:** with a hung node, the dialog stays until the request is given up.
- **Test:** `TestAConfirmedActionCannotSeemCancelled` in internal/api/console.
