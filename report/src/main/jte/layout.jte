@import gg.jte.Content
@import io.isoproof.report.html.Templates
@param String title
@param String generator
@param Content content
<!DOCTYPE html>
<html lang="en">
<head>
  <meta charset="utf-8">
  <meta name="generator" content="${generator}">
  <meta name="viewport" content="width=device-width, initial-scale=1">
  <meta http-equiv="Content-Security-Policy" content="default-src 'none'; script-src 'unsafe-inline'; style-src 'unsafe-inline'">
  <title>${title}</title>
  <style>$unsafe{Templates.readResource("report.css")}</style>
</head>
<body>
${content}
</body>
</html>
